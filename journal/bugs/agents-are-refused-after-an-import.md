# Agents were refused after an import

**Found** by a tester, with the case `agents-are-refused-after-an-import`. A database's one policy was named `default`. The import bound its tables to that policy, and agents that name only the database got 400.

**Cause.** Only `autogen` counts as no policy, and an export does not say which policy is the default.

**Fix.** If a database has no `autogen`, the import stops and asks for `--as DB` or `--as DB/RP`. Otherwise it says under which bucket each other policy is loaded. To let a write with no policy into such a table was rejected: raw points would then overwrite the means of a second policy.

**Cost.** Such a database takes one run for each policy.

**Test.** `TestAnImportSaysWhatBecameOfEachLine`, with `a policy that may be the default`.
