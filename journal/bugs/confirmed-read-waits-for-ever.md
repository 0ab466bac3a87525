# A node that could not catch up kept a request for ever

**Found** by the simulator, in seed 105 of the restores, once a longer wait had redrawn it.

**How it showed.** A reader with no catalog had an index confirmed, and then lost the writers and the bucket. An order that it held got no answer.

**Cause.** Before a removal, a transfer to an unknown name or a command of a newer level, a node catches up with a confirmed index. Only its caller could end that wait.

**Fix.** After 5 s it refuses as unreachable, so the client tries another node. Nothing has been sent by then.

**Test.** `TestANodeThatCannotCatchUpRefusesARemovalInTime`.

**Beside it,** seed 35 called a live file an orphan. The checker did not know of the bulk files, which have objects only beside a standby. It now checks those too.
