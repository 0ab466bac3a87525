# A test of restores and disks

The tester is a model that wrote none of this. It worked from the manual, on real processes, under a load of points and plain commits, and checked each run against its own record.

## What was tried

- Most or all disks of three or five writers were lost. The survivors were stopped, running, paused or restarting, or had fallen behind a bare majority.
- The restore had no flags, `--lost`, `--to`, `--undo` or `--from`. It ran twice in a row, just after a founding, just after another restore, and on directories of b27aac5c.
- `--dir` named a copy, an older copy, half a copy, another cluster's directory and one in use.
- Writers started on an older copy of their bucket, and waited until the objects were back. Restarts, a moved bucket, and a writer that was down while the archive was trimmed stopped no sound cluster.
- The last batch of one or two logs had a bit flipped, a page blanked or bytes garbled, with and without its mark. No confirmed change was lost that an intact log held.

No run lost a confirmed point, unless `--to` gave it up.

## What was found and mended

| Find | Fix |
|---|---|
| An older copy in `--dir` hid the writer's real directory, and its log in the bucket. After an outage of the bucket, 498 of 1,500 confirmed commits were lost. By reading, `--lost` hid that log too. | The restore takes the newest log of each writer. |
| A copy that was behind its witness, or had no snapshot, counted as a writer that had stopped. | The report names it, and the restore watches. |
| With only a copy from such an outage, the restore lost 437 commits and said that it had every one. | Only a writer's own directory supports that claim. A disk that is mounted on another machine cannot be told from a copy, so it does not. |
| A second restore said that it had read a directory of the ended epoch, and not that this added nothing. | The report says so. |
| Beside one stray object, which a crash under load nearly always leaves, the report said nothing about plain commits. | It now does. |

The tests are in `internal/recovery/directories_test.go`, `internal/cli/restore_report_test.go` and `TestRunbookSurvivorsHoldTheLastCommits`.

## What was left

- A survivor that is paused, or whose log has one damaged batch, gives no log. The restore names it, and loses the last few commits that it holds. So does a restore at level 6 with no `--dir`.
- If a restore has named files whose objects are lost, a second one before any writer starts refuses them, as it would in a copy. The first has deleted the witnesses that tell the two apart.

## A wrong guess

Two writers with spoiled logs seemed to go on without the third. The script had damaged their spare segments, which were empty.
