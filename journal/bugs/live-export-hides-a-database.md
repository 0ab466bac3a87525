# A live export hid a database's comment

**Found** by a tester, with the case `live-export-hides-a-database`. `influx_inspect` wrote `skipped missing file` with no line feed, so the next `# CONTEXT-DATABASE` was part of a malformed line. That database's points overwrote those of the one before.

**Cause.** The scanner followed only whole comments, and went on in the old section behind anything else.

**Fix.** A malformed entry or an odd comment that holds one of the two marks makes the section unknown, up to the next whole `# CONTEXT-DATABASE`. A writer refuses such lines, and the import stops. To follow the damaged comment would be a guess, and the export is incomplete anyway.

**Cost.** None.

**Test.** `TestADamagedCommentLetsNoSectionOverwriteAnother`, and `TestAnImportSaysWhatBecameOfEachLine`.
