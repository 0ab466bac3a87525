# Two faults of the Parquet library

**Found** at 13e2537 by a tester (a model): `row-groups-with-different-codecs`, `deep-schema-in-an-original-kills-the-writers`.

**How it showed.** A valid file gave a maximum of 1.6e308, and a dry run over 320 kB ended two writers.

**Cause.** parquet-go 0.34.1 used the first row group's codec for all, and took memory by the square of a schema's depth.

**Fix.** Version 0.34.3.

**Cost.** None was seen.

**Test.** `TestEachRowGroupHasItsOwnCodec`, `TestADeepSchemaIsRefusedInLittleMemory`.
