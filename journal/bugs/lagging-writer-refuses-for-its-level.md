# A writer that lagged behind the finish refused an order for good

**Found** by a tester (a model) in the code. A test then showed it ten times in ten.

**How it showed.** A writer that was down during `upgrade finish` answered its first orders with "this needs level 3 and the cluster is at level 2". No client repeats that.

**Cause.** It judged the command by its own replica's level.

**Fix.** A node that is given a command above its replica's level first catches up, by a confirmed read. That covers a reader too, whose writer is never behind it.

**Cost.** Such a refusal now takes a round trip, and with no majority it says that instead.

**Test.** `TestAWriterThatLagsBehindTheFinishRefusesNoOrderForItsLevel`.
