# A handler panicked, and nothing was logged

**Found** by a tester (a model): in `drop-lost-file-with-no-file`, `DropLostFile` with no `file` ended the connection with no answer.

**Cause.** `File.Model` read the fields of a nil message. net/http recovered the panic and reported it to a log that the node kept at the debug level.

**Fix.** It uses the getters, so the request is `invalid`. A panic of any handler, an embedder's too, is logged as an error with its stack.
The caller still gets no answer to a panic, which is right: the outcome is unknown.

**Tests.** `TestALostFileMustBeNamed`, `TestAHandlersPanicIsLoggedAsAnError`.
