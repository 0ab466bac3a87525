# A test of upgrades

The tester is a model that wrote none of this. It worked from the manual, on real processes.

## What was tried

- Two clusters of level 6 under load rolled forward, back, forward and through the finish, with kills, pauses of the leader, throttling, deletes and undos, and either build leading. Each then went back to a backup on the old program, and forward again. Every count and sum matched the tester's record.
- Paged readers of both builds served 205,000 files beside a writer of either.
- Clusters of the first, second and fifth releases were converted in place, and those of the third and fourth from a backup. That included an old copy of a rollup, adopted files, the printed vouches, and the finish through a reader with TLS.
- Deletes and drops from before the finish were undone after it, live and by a restore. A mean over old windows stayed refused.
- 89 end-to-end tests of b27aac5c ran with their own client and commands against this build's nodes. 72 passed. The others read a backup, a checkpoint or the cluster's record with the old code, or serve level 4.

## What was found

| Find | State |
|---|---|
| A throttled upload made the finish [offer sound files for dropping](../bugs/finish-offers-sound-files-for-dropping.md). | Fixed. |
| The old program's `backup` and `restore` fail after the finish, and the changelog did not say so. | It has a row. |
| After the writer that rewrites old files is killed, the next finish waits 2 minutes for its claims, and does not say why. | The manual says so. |
| Only the finish that raises the level prints the vouches. The state cannot tell afterwards which doubts the raise made. | The manual says so. |
| For some seconds after a reader is killed and started on the new build, the finish names it as old. | The manual says so. |

Two false alarms were seen and not pursued. After a live undo, `restore --undo` can call the outputs of a rewrite unaccounted for, as b27aac5c does too.
And once, a second restore to one backup doubted a time in which no point had been written.
