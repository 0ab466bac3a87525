# A test of the lead and of large expiries

The tester is a model that did not write the trials. It first [mended the check of long uploads](../trials.md#a-long-upload-that-hangs), so it had read their code.
It then ran three writers as real processes on a crowded machine, each behind a proxy of its own, and checked each run against its own record. Most rows are one run.

## What was tried

| What happened | Result |
|---|---|
| The leader alone was denied a rollup's uploads or the head, its reads failed, or its reads or uploads hung. | Each cost one term, and the window landed within 1 to 4.2 s. |
| Its uploads of over 1 MiB hung. | A rollup of 5 MB landed after 9.6 s, under the next leader. |
| All writers had one of those faults for 20 s or more, a quarter of the files took 3 s, or half of all requests were throttled. | No term ended. The rollups of short files were right within 16 s of the fault's end. The run with long uploads ended before its fault did. |
| The cluster rolled from the last release while a rollup failed for all. After each step the fault was the leader's alone. | The shared fault cost no term, and each fault of a leader cost one. Every point was counted. |
| A backlog of 3,000 windows in two tiers met slow files, a kill of the leader and late points. | Both tiers were right. |
| 300,000 files expired, with the leader killed in the middle, also in a bare majority. | Just the 200 fresh files were left, on the reader too. |
| The expiry of 100,000 files was undone after such a kill. | Every file returned. |
| The retention was lengthened in the middle, and files were then added for the expired time. | Those stayed, and the expired ones left. |

## What was found

No data was lost, and no answer was wrong.

| Find | State |
|---|---|
| Once the retention is lengthened, the rest of a large expiry leaves at 320 files a second. Each job then takes 32 files, as if it had to rewrite them. | It is a known issue. The last release did not hide those rows so early. |
| If only a rollup's folder fails, `status` says of idle writers that points sent to them fail, and once said that no point can be written. Points were saved all the while. | It is a known issue, and the last release says the former too. All of a cluster's data counts as one kind of object. |
| With one of three writers down, an expiry drops 10,000 files a second, against 130,000 with all up. | It was left. The likely cause is that each entry of a bare majority waits for the ledger. The rows are hidden from the first entry on. |

Five writers, a million files or more, and expiries of real objects on a throttled bucket were not tried.
