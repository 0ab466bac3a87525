# The client's retries

A caller must learn one of three things about a change: saved, certainly not applied, or unknown. The service gap is also
measured at the client, so a client that waits out a timeout would hide whatever the cluster gains by failing over fast.

The figures are from five writers on a 32-core machine that other work kept at a load average of 90 to 210. Read them as
ratios.

## A refusal speaks for one attempt

An attempt is lost on the way back, and the retry meets a node with no majority. That refusal is true of the retry and false
of the change. So the client keeps a tally for each call, and passes a refusal on only if no attempt is in doubt. That includes
an attempt which is still waiting on a frozen node. A failure to connect is the one transport error that counts as certain.
The tests catch both planted mistakes: a tally that ignores doubt, and a caller that gives up while an attempt is waiting.

It is cautious: a conflict after a lost answer is reported as unknown, although the log remembers refusals too. Asking again
with the same id settles it.

A transfer with no named successor has no id, and repeating it would move the lead twice. It is the one call that is not
retried in doubt.

## Leaving a frozen node

A frozen process keeps its connections, and its kernel accepts new ones. The test freezes the follower that the client was
using, and times the next change.

| Way | Five trials |
|---|---|
| HTTP/2 pings: one after 500 ms of silence, with 1 s to answer | 1,505 to 1,509 ms |
| Also send the change to the next node after 50 ms, and take the first answer | 56 to 58 ms |

A short timeout on each attempt was not built: it would abandon slow work that is about to succeed, and make every such
attempt a doubt. Pings cannot be made much shorter without cutting off a long query at each hiccup, and they do not notice
a node that is alive but cut off from the leader. Racing has neither fault, but doubles the work, which is harmless only for
something small that applies once. So `Commit` races, and everything else relies on pings.

**The wrong guess** was that waiting four times the usual latency would keep copies rare. It does for small changes: 0.4 to 5%
more log entries than changes, with 2,000 callers in a closed loop. But a change of 20,000 files takes 200 ms or more
anywhere, and entered the log three times. The wait now grows by a second for each MiB, and the same change enters once. For
the same reason at most three copies are out, at widening intervals: during a gap every waiting change is copied, and the new
leader gets them all at once.

## Batching

| | One change to a request | Batched by the client |
|---|---|---|
| Client and server alone, 4 cores (`BenchmarkCommit`) | 12,000/s | 61,000 to 102,000/s |
| Five writers, 2,000 callers, four runs each | 9,400 to 14,500/s | 20,200 to 28,400/s |

There is no batching timer. A change leaves at once while fewer than four requests are out to its node, and otherwise joins
the next. A stream would also have worked and was not built: it needs its own matching of answers, flow control and draining,
and `curl` cannot use it. In the profile of the batched case, the server's side is about a quarter of the CPU.

## Two things that the RPC library does not do

Connect answers a request that does not decode before any interceptor runs, so that answer lacked the `Refused` detail and
meant "unknown". The codec now carries the error inside the message to the interceptor. Its JSON codec also drops fields that
it does not know, so a delete with `tag` for `tags` would have matched every row. Unknown fields are refused.

A node with TLS hangs up on plain HTTP/2 without a word, which looks like a crash and would be retried for 30 s. After such a
hang-up the client asks once over HTTP/1, where the same listener does answer, and names the mistake. At first it also asked
after a ping timeout, which added 100 ms to the 1.5 s above.
