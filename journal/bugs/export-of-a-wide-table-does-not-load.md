# The runbook could not load the export of a wide table

**Found** by a model that tested connectors. With 500 fields, a piece of 16 MiB passed the limit on lines times columns. The runbook's loop then stopped with exit code 0.

**Cause.** An export has one field to a line, and the runbook's size ignored that limit.

**Fix.** The runbook cuts pieces of 3 MiB, and its loop fails. The limit stays, since it bounds what one request costs to encode.

**Test.** None. The tester's script passes with pieces of that size.
