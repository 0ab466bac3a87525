# An export with two retention policies was not line protocol

**Found** by a tester, with the case `export-with-two-retention-policies-is-not-line-protocol`. From InfluxDB 1.10 on, the head has `CREATE RETENTION POLICY`, and the import loaded nothing.

**Cause.** The scanner knew only `CREATE DATABASE`, which is all that 1.8 writes.

**Fix.** It skips both statements in the head.

**Cost.** None.

**Test.** `TestAnImportSaysWhatBecameOfEachLine`, with `a second policy`.
