# The mirror held each object whole in memory

**Found** by reading the manual's limits: an adopted original may have 4 GiB.

**How it showed.** A mirror with less memory was killed at that object each time, and the standby fell behind for good.

**Cause.** A write to the bucket took only a slice of bytes, and so did the check of a file's sums.

**Fix.** An object of over 64 MiB is read in pieces into a temporary file that has no name. The check and the upload read that file, and an object that is already there is compared piece by piece.

| What lost | Why |
|---|---|
| An upload in parts | It needs other rights, the shipped policy denies its requests, and abandoned parts would keep erased rows. |
| To stream from one bucket into the other | The sums are needed before the upload begins, so each object would cross the link twice. |
| A mapped file | A cancelled request may still read its body. From a closed file it only gets an error. |

**Cost.** Room on disk. With no temporary folder the mirror warns, and uses memory. An object whose file states a wrong size, or none, is still read whole.

**Test.** `TestAMirrorHoldsOnlyAPartOfALargeObjectAtOnce`.
