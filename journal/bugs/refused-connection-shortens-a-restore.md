# A refused connection made a restore take running writers for stopped

**Found** by a developer (a model) in the code, and then shown on processes.

**How it showed.** Five writers stood behind proxies. Two hung, three died, the writers lost the bucket, and the proxies refused new connections. The restore ended after 3 s. When all went on, the two vouched for the ended epoch,
and a commit was confirmed that the restored cluster lacks. The same happened when the writers used loopback addresses and the restore ran on another machine.

**Cause.** Any refusal was taken for proof that no writer runs, so the watch did not last the 45 s after which writers doubt their epoch. A firewall refuses too, as do a load balancer with no ready backend and the wrong machine's loopback.

**Fix.** Every restore that knows of a writer watches for 45 s. A refusal only spares the writer from being named as unheard, and only on the loopback of its own machine.

**Wrong guesses.** The first fix still took such a refusal for proof. But a proxy on the restore's machine can refuse there too, and a container's loopback is not its host's.
Other proofs were weighed. A process id in the witness misses a later process that could not write one. The directory's lock cannot be tried from another container, or once the directory is gone.

**Cost.** A restore takes 45 s in place of 3, also of a cluster on one machine. A dry run and the restore of a copy in another place still take 3.

**Tests.** `TestOnlyARefusalOnLoopbackShowsThatNoWriterRuns`, `TestAStillWitnessDoesNotShowThatAClusterHasStopped`, `TestARestoreWaitsForAHungWriterWhoseLocalProxyRefusesIt`.
