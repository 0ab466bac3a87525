# Writers in doubt made needless calls in series before their first save

**Found** by a developer (a model), in the simulator.

**How it showed.** On a bucket of 1.5 s a call, a majority that returned took up to 12.5 s to save. Writers that restarted after an outage which their logs had not outlasted took up to 15.1 s.

**Cause and fix.** [The changes of an earlier attempt](../last-stalls.md) were written again: the listing goes beside the create, the look at the claim waits for no witness, the records are read once the log has named the writers,
and a follower adds its own empty segment at once. That left worst cases of 9.9 and 10.1 s, so two more were traced:

- A follower that had stood in for the last leader raced the new one, and won the key with fewer entries. A stand-in now ends with its term, which took that seed from 9.9 to 8.5 s.
- A writer whose empty segment had lost its key waited for the refusal, and then read the winner, though a pulse had told it all that. It now drops the call. The worst of 100 seeds is 8.6 s.

A guess that the first of these came from entries that were applied in two batches was wrong: to wait for those changed nothing.
The earlier attempt also let a peer add the segment of a writer with no bucket. That was left out, since the checkpoint comes in time.

**Cost.** Up to 0.1 s more before a restarted writer reads the records. Followers in doubt may race their leader for a key.

**Tests.** The three in `voter/first_save_test.go`, of which two were expected failures, and `TestAListingVouchesForNoCreateOnAKeyThatIsFreedAfterIt`.
