# A writer that lagged by over 2 s failed every write

**Found** at e50b777 by a tester (a model), by reading.

**Cause.** A flush set its lease by the node's own copy of the cluster's clock, so the lease was over before it began. It tried a longer one only if that same copy said that the lease had ended.

**Fix.** It tries each longer lease after any refusal of that kind. **Cost:** a flush that is refused for another reason is refused four times.

**Test.** `TestAWriterThatLagsStillSaves`.
