# Writers that woke during a restore's watch vouched for the ended epoch

**Found** by a tester (a model), who read the rule that lets two peers vouch. The third release has it too, as it never doubts its epoch.

**How it showed.** Two of five writers hung, the others died, and the writers lost the bucket. The two woke 25 s into the restore's watch of 45 s. After the restore the other three started on their directories, and a commit was confirmed that the restored cluster lacks.

**Cause.** A writer doubted its epoch 40 s after it last applied an entry. One that wakes applies the entries that waited in its sockets, however old they are, and so began those 40 s again. A disk that went on after a stall did the same.

**Fix** (`voter/work.go`). A writer marks the time four times a second, and notes where each peer's log ends once that peer has echoed a later reading of its clock. An entry that the leader has put beyond that end was made after the mark.
The 40 s count from the newest mark that a saved entry has passed. No message has changed, so a leader of any release gives that proof.

| Tried or weighed | Why it is not enough |
|---|---|
| Begin the restore's watch again when a silent writer answers | It was the first fix, and stays. But a restore does not see writers wake that it cannot reach. |
| Count an entry if the leader has lately echoed this writer's clock | A leader that wakes too echoes it, and its entries are as old. |
| Count from a read that was confirmed | On a slow bucket a bare majority can save while its reads run out of time. |
| Ask a majority where their logs end | A follower that hears only its leader would doubt for good. |
| Go by the log's own clock | So would a writer whose clock is ahead. |

**Cost.** The 40 s begin earlier, by a quarter of a second, a round trip and the time of one save. A writer that is 40 s behind its leader refuses changes until it has caught up. The watch takes up to 45 s longer for each writer that wakes in it.

**Tests.** `TestWritersThatWakeUnseenDuringARestoreVouchForNoEpoch`, `TestWritersWhoseDisksGoOnDuringARestoreVouchForNoEpoch`, `TestAStillWitnessDoesNotShowThatAClusterHasStopped`.
`TestWritersThatGoOnSavingNeverDoubtTheirEpoch` holds the other side.
