# Writers ran on a copy of the bucket from the last second before their stop

**Found** by a tester (a model): `copy-from-the-last-second-before-a-clean-stop`.

**How it showed.** The bucket was copied, one more write was confirmed, and all writers were stopped. They then started on the copy, which lacked that write's object.

**Cause.** [A directory refuses a copy](move-to-a-copy-that-is-behind.md) by how far its witness had come, and a witness is up to a second behind.

**Fix.** A writer that is told to stop writes its witness once more, and records that.

**Cost.** One request at a stop, of 1 s at most. None if the bucket is failing.

**Test.** `TestNoWriterStartsOnACopyFromJustBeforeItsStop`.

## The fix left the last few milliseconds open

That test later failed once on a loaded machine. The stop wrote the witness only if the writer had applied more than the witness named, and that missed a saved change in three ways:

- The loop publishes its progress once a tick, so the stop saw an index that was up to 5 ms old, or more under load.
- A follower stores a change before it hears that the change is saved. One that stops in between has applied nothing new.
- The stop gave the bucket 1 s, and may need three calls.

It was a real loss, and the fourth release has the same rule. A throwaway test copied the bucket just after the witnesses were written, saved one change, and stopped all three writers at once.
In 22 of 30 runs a majority then ran on the copy, and listed a file that was saved after the copy was made. Its object would have been only in the old bucket.

| Option | Verdict |
|---|---|
| Publish the progress once more at the stop | This was the first guess. It closes only the first way, and the two followers are a majority. |
| Witness the end of the log | That can fall when a tail is replaced, and a witness must never fall. |
| Compare the end of the archive | It covers no plain commit, and nothing at level 4. |
| **Count the writes of the witness** | Chosen. The count now goes on from one process to the next, and the directory records it beside the index. The stop always writes, so every earlier copy is behind, whatever the log did. |

With it, no writer ran on the copy in 30 runs. A process whose log has not changed still records nothing, so a writer that was left on the old store by mistake can follow the others.
The stop now gives the bucket 5 s, and says so if that was not enough. After a crash there is no last write, and a copy of the last 11 s can pass, as before.

**Test.** `TestAWriterRefusesACopyFromBeforeItsStopThatNamesAllThatItApplied`, which always failed before.

**Left open.** The fourth release begins the count anew in each process. If a writer goes back to it, crashes within 10 s, and is then started on this build in a new place, it refuses a good bucket.
To run it once in the old place ends that. A fix is [on the branch of the last stalls](../last-stalls.md).
