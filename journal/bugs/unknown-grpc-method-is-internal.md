# A gRPC method that a node lacks was `Internal`

**Found** by a tester (a model): `unknown-grpc-method-is-internal`. It came with the fix of [unanswered requests](headers-and-health-checks.md), and is in no release.

**How it showed.** grpc-go got "server closed the stream without sending trailers" for an unknown method or service, so it could not tell an older node and fall back.

**Cause.** The node answered with a plain 404, which grpc-go reads as `Unimplemented` only if its text ends the stream. Since answers are flushed in the handler, an empty frame ends it.

**Fix.** `answerUnknownMethods` turns a 404 for a request of gRPC or gRPC-Web into that protocol's own status.

**Cost.** None.

**Test.** `TestAnUnknownMethodGetsTheStatusOfGRPC`.
