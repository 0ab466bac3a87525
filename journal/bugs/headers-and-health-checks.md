# Requests with no credential held memory without bound

**Found** by a tester (a model): `health-checks-with-no-credential-hold-memory` and `request-headers-are-charged-to-no-budget`. Both are in e50b777.

**How it showed.** Thousands of unfinished gRPC health checks with large headers took a writer past 2.5 GiB. So did watches with large headers.

**Cause.** The budgets counted bodies and replies, and only behind the check of the credential. A header of 64 KiB with many fields takes several times that.
There was a twin: HTTP/2 sends a small answer after its handler has returned. A client that gave it no window kept any request for good, even `/livez` or a refusal, uncounted.

**Fix.** `door` comes before every other handler. It charges for large headers, and lets 8,192 requests that were not admitted wait, for 10 s each.
An admitted request's answer is sent while it still counts as unanswered. Headers are limited to 16 KiB, since net/http holds unfinished ones where no handler sees them.

**Wrong guess.** Deadlines alone. A client opens streams faster than any fair deadline ends them.

**Cost.** One more frame for each answer over HTTP/2. In a flood, probes over HTTP/2 were cut off too, until [a later fix](flood-cuts-off-probes.md).

What a connection holds before any handler runs has [a fix of its own](connections-that-wait.md).

**Tests.** `TestLargeHeadersAreChargedUntilTheAnswerIsTaken`, `TestRequestsThatNeedNoCredentialWaitBrieflyAndInBoundedNumbers`. On a real writer, five floods that took 1.9 GiB or more now take under 400 MiB.
