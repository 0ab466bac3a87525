# A reader dropped a write's malformed parameters

**Found** by a tester (a model): `reader-drops-malformed-parameters`. e50b777 has it.

**How it showed.** `bucket=load-test-50%` got 400 from a writer and 204 from a reader, and overwrote the points of another bucket. `db=x;precision=s` landed in 1970.

**Cause.** `httputil.ReverseProxy` removes the parameters that it cannot parse, so the writer saw a sound request that named no bucket.

**Fix.** The relay passes the query string on as it came. Only the writer parses it, so the two cannot disagree.

**Test.** `TestAMalformedQueryStringReachesTheWriterAsItWasSent`.
