# A reader passed writes to another cluster, and answered 204

**Found** by a tester (a model): `reader-passes-writes-to-another-cluster`. The third release has it too.

**How it showed.** The writers stopped, and one of another cluster started at an address of theirs. Until the reader was 10 s stale, the points that it confirmed went there.

**Cause.** Peers' links compare the cluster. Calls that a node makes as a client did not, and two clusters can share an authority.

**Fix.** Relayed requests and changes, and questions to writers, name the cluster and the epoch. A node of another refuses them as `unreachable` before it reads the body.

**Cost.** One header. A node of an earlier release ignores it.

**Test.** `TestANodeTakesNoCallThatIsMeantForAnotherCluster`, `TestANodesOwnQuestionsAreMeantForItsCluster`, `TestARequestThatIsPassedOnNamesItsClusterAndCanBeRechecked`, `TestWhatIsPassedOnUnderTLSNamesItsCluster`.
