# A damaged witness made a bucket look like an older copy

**Found** by a tester (a model), who saw it twice.

**How it showed.** With a damaged witness and a changed endpoint, a writer exited because of "an older copy". The third release started.

**Cause.** A damaged witness read as an absent one, which names index 0.

**Fix.** The comparison tells the two apart, and a damaged witness proves nothing. The other writers still compare theirs.

**Cost.** A sole writer whose witness is damaged in an older copy starts on that copy.

**Test.** `TestADamagedWitnessStopsNoMove`.
