# A refused connection made a restore take running writers for stopped

**Found** by a developer (a model) in the code, and then shown on processes.

**How it showed.** Five writers stood behind proxies. Two hung, three died, the writers lost the bucket, and the proxies refused new connections. The restore ended after 3 s. When all went on, the two vouched for the ended epoch,
and a commit was confirmed that the restored cluster lacks. The same happened when the writers used loopback addresses and the restore ran on another machine.

**Cause.** Any refusal was taken for proof that no writer runs, so the watch did not last the 45 s after which writers doubt their epoch. A firewall refuses too, as do a load balancer with no ready backend and the wrong machine's loopback.

**Fix.** A refusal counts only on loopback, and only if no witness puts that writer on another machine, or before this one's last start. Any other writer that does not answer is unheard: the restore names it, and watches for 45 s.

**Left.** A proxy on the restore's own machine can refuse at a writer's loopback address, and a container's loopback is not its host's. For a writer that hangs, the restore then sees what it would if that had died.
Only a watch of 45 s for every restore would close that. It was not built, since each restore of a cluster on one machine would pay for it. `--ignore-writers` gives that watch.

**Cost.** A restore of a cluster that spans machines always takes 45 s, in place of 3.

**Tests.** `TestOnlyARefusalOnLoopbackShowsThatNoWriterRuns`, `TestAStillWitnessDoesNotShowThatAClusterHasStopped`. `TestARestoreWaitsForAHungWriterWhoseLocalProxyRefusesIt` is expected to fail.
