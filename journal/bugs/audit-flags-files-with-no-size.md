# Audit flagged files that state no size

**Found** at e50b777 by a tester (a model), as a lead.

**How it showed.** A file committed with no `bytes` had "another size", and `audit` exited 3.

**Cause.** Zero was compared as a size.

**Fix.** Such a file only needs its object. A restore's survey goes by the same comparison.

**Cost.** None.

**Tests.** `TestAuditAcceptsAFileThatStatesNoSize`.
