# A test's restore was refused now and then, after every node had stopped

**Found** by CI on a busy machine: `TestOnlyAChangedSettingCorrectsTheNumberThatARestoreGave` failed once with "the cluster is still saving changes".

**Cause.** By reading; the failure was not repeated. A node does not wait for a hedged request that it has given up. The bucket in memory looked at a write's context, and took its lock
later. A goroutine that lost its core between the two landed a witness after `Run` had returned, between the two looks of a restore. The restore was right to refuse. A real
store can land such a write too, and the operator then repeats the command.

**Fix.** The bucket in memory looks at the context under its lock. The test is unchanged.

**Test.** `TestAWriteToMemoryDoesNotLandOnceItsContextHasEnded`.
