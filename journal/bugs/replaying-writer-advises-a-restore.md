# A writer that replays its log advises a restore

In [a run at full size](../where-the-time-goes.md), one writer's disk filled while 100 million files were loaded, so it could store no snapshot and kept 3.8 GB of log. After a restart on a larger disk it took over two minutes to apply that log. All that time `/readyz` said that too few voters had answered, and that the cluster must be restored if every writer was up. They all were, and the cluster was sound.

**Cause.** A restarted writer weighs its peers' answers only once it has applied its log, since that shows the voters. The status knew only that it was not cleared, and after 4 s took that for old disks. The first guess was that the writer was stuck, since the terms had leapt to millions meanwhile. Those leaps were the usual ones of writers that restart together.

**Fix.** The status names the replay, as a kind of catching up, for which the runbook says to wait.

**Test.** `TestAWriterThatAppliesItsLogAgainSaysSo`.
