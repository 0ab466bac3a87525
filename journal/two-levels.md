# Serving at two levels only

## The problem

Release 79c5c2f served at four levels, and a fifth was coming. A review (by a model) counted 158 branches on the level in 77 files, from the engine to the relay.
Of the 19 known ways to lose data or answer wrongly, ten concerned only old levels or old programs. None of those could be fixed, since a released level's
rules are frozen: the build had to keep making the mistakes in order to agree with the release beside it.

## Options

| Option | What it costs | Verdict |
|---|---|---|
| Keep every level | Each feature is written and tested five times, and the ten bugs stay. | No. |
| Upgrade in steps, through each release | Nothing here, but what a release stored would not open in this build. | No, though a roll through 79c5c2f remains the way with no outage. |
| Raise each snapshot offline, and apply the rest of the log by the new rules | In the recorded histories, with a cut every 60 steps, level 4 refused 95 of 885 saved commands of the second release, and 4 of 4,624 of the third. | No: it loses saved changes. |
| Apply each directory's whole log offline, and then raise it | The logs end at different places, and a tail may never have been saved. The writers would fork. | No. This was argued, and not built. |
| Elect as usual, and make the raise the leader's first command | The old rules stay inside package `state`. Every node must stop once. | Chosen. |

[Later](levels.md#level-7-and-serving-one-old-level) levels 4 and 5 were converted too, and the conversion came to end at level 6. At first it went straight to the newest level. Stopping at 4 would keep a way back to 79c5c2f that a converted cluster has no use for, at the price of a second step.

## Traps

- **The flag must never finish a roll.** A cluster that has just reached level 4 still has snapshots of level 3 for up to 15 s. A writer that wins an election before it has replayed its log
  sees level 3, and would raise the cluster to 5 beside nodes of 79c5c2f. So the directory's version and the bucket's claim decide whether a writer converts, and not its applied state.
- **An old node that still runs.** Letting it vote would be safe for Raft, but an old leader could then go on adding to the log of a half-converted cluster, and every allowance for old peers
  would have to stay. A converting writer refuses its calls instead, which makes it an ordinary partition. The handshake gained a header for that, since the third release's is that of the fourth.
- **The claim rises late.** After the finish it stays at level 4 until a checkpoint of level 5 has landed. Until then the bucket has no archive, and 79c5c2f's restore, which refuses a newer claim, gets more back.
- **The leader's check of overtaking deletes** was written for levels below 4, and looked dead. The released `take-back` also uses it at level 4, for swaps. This build refuses such a request, and drops no condition in silence.
- **The client sent some changes alone** because the third release ignored their terms in a batch. Deleting that was a wrong guess: those changes now wait for the archive, and would hold up the plain commits of their batch.

## The log of level 1

Pebble cannot go on after a failed write, so writing that log took a file system adapter and a way to park Pebble's goroutines for good: 657 lines. The conversion only reads. It copies the files
into memory and opens them there read-only, so no failure of the disk reaches Pebble and the directory stays as it was. That takes 123 lines, and memory for one copy of the log.

## Testing what can no longer run

The model of points used to play old levels on this build's own server and maintenance, which no longer speak them.

| Option | Why not |
|---|---|
| Record old histories, and keep them in the repository | A few fixed ones, where there had been any number of seeds. |
| Link both products into one test | Their protobuf names collide. |
| Record the calls to the model, and replay them | The model's methods for restores were being replaced at the time. |

So the release's own copy of the test plays the old steps in a child process. It hands over its snapshot, its log, the bucket, and the model by field name. This build applies that log and must reach the release's hash,
which checks the frozen rules in every such history, as the old arrangement never did. The price is that these histories need the git history, and so are among the long tests.

One known issue ended with no new code. Level 3 calls a window whole that it froze over a backfilled point, but the raise to level 4 already disowned it. It was wrong only while level 3 was served.
