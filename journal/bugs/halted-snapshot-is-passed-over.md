# A restore passes over the logs of writers that have halted

**Open.** The simulator found it in seed 271 of its restores. The release has it too.

**How it showed.** Writers started while a restore was fencing the archive. They halted, and ran on until each had a snapshot from after the halt and no log before that. The second restore ended at entry 234, and their disks held 299. It said that it did not use their logs, and did not claim every commit.

**Cause.** A snapshot from after a halt is never used, since a halt says that the bucket knows another history. Here that other history was only the first restore's fence.

**Weighed, and not built.** To use such a snapshot whenever the archive is fenced would also take that of writers on old disks, if a restore had fenced them too. To refuse until those writers are named as lost would be safe, and is the fix to try.

**The check.** The release's simulator lets a restore do this if it says so, and it tells such a writer by the last entry that it holds. A later change, which owes nothing that was saved unconfirmed after a fence, had cut that entry back to before the halt, so this seed failed. The two are now kept apart, and the allowance is the release's again.

**Test.** `TestARestoreKeepsTheCommitsOfWritersThatAnEarlierOneHasHalted` is expected to fail. There the second restore ends at entry 20, and 234 was confirmed.
