# Load follows health

## The problem

Four cases on real processes showed that a balancer could not do its job at 79c5c2f. A writer that failed `/readyz` kept its connections, so one agent
of three saved nothing. A reader with no bucket stayed ready, and a third of all queries failed. A listing's second page failed on any other node. And a
stock gRPC client met the same 4.8 MB event each time that it resumed.

## How a reader knows that a peer does better

A fault that all share must leave all ready, so a reader needs news of its peers. These options were weighed on paper.

| Option | Why it lost, or won |
|---|---|
| Compare with the writers, whose health a reader already gets | The readers' own role can be denied while the writers' is not. All readers would then leave, and a balancer with no target gives no clear error. |
| Count a peer that reports no failure as sound | An idle peer never fails. In an outage the busy readers would leave one after another. |
| Every reader tests all the time | 400 readers at one test in 3 s are 350 million requests a month, for nothing. |
| Test on suspicion, and have the peers test while any fails | Chosen. It costs nothing in health, and a verdict rests on the same read of the same key. |

The report travels in the asks and the news that a feed has anyway. In the case, 0 of 130 queries now fail from 20 s after the fault.

## Connections

`Connection: close` after an answer is the one way to end a connection that races with no request over HTTP/1. Go's server turns it into GOAWAY over HTTP/2.
Sending it on every answer of an unready node would make a client that has no other node connect anew for each commit, so a connection gets a second.
Calls between nodes are exempt: no balancer stands between them, and a forwarded body cannot be sent again after a GOAWAY.
In the case, the stranded agent now loses three writes and goes on through another writer.

## Listings

A token could have carried the index, with any node serving the next page from its own state. But a node keeps no old views, so the pages would not be of one
index. The token now names the member that holds the view, and any other node fetches the page from there. That costs one hop for each later page.

## Large events

Splitting an event was the first idea, and is wrong. Every released client resumes from the index of the last message that it got, so a break between two parts
would lose the rest in silence. The watch ends with `out_of_range` instead, and only for gRPC, whose clients have the limit.
