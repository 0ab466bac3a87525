# The cluster's time in each label

A reader is cut off, and its machine is paused and resumed with both clocks where they were. It then calls a state of a minute ago fresh, and [it cannot know better](no-fix.md#a-suspension-that-no-clock-shows).
Its caller can, since that has another clock. So the label carries `freshAt`.

| What `freshAt` is | Outcome |
|---|---|
| The node's wall clock, less its staleness | Argued. It is exact, but claims too much on a node whose clock is ahead. |
| The cluster's time as the node reckons it, less its staleness | Argued. That time stands still on a node that is cut off, so the delay would count twice. |
| **The time of the last tick in the state** | Chosen. It reads no clock, and trails by up to a tick, for which the client allows a second. |

| What the client does if the answer is too old by its own clock | Outcome |
|---|---|
| Refuse it | Argued. A laptop whose clock is a minute ahead could never read with a limit of 30 s. |
| Ask again as a linearizable read | Argued. It runs a long query twice, and the generated clients would have to change their caller's request. |
| **Read the cluster's time with an empty linearizable listing, and judge by that** | Chosen. A wrong clock costs one small call for each read. The same call brings a node that has slept up to date, though this answer counts as refused. |

What remains: a caller whose clock is ahead by more than its limit is refused while no majority answers. One whose clock is behind, or which was suspended with the node, notices nothing.
Grafana and curl do not check it. None of these options was measured.
