# "Adopted before" was said of a run with other flags

**Found** by a model for the tags, and by a tester (a model) for the rest: `second-adoption-ignores-its-flags`.

**How it showed.** A second `adopt` with a corrected `--tag`, `--time-unit` or `--ignore` exited with 0 and changed nothing. So did one that added or left out `--delete-originals`.

**Cause.** A claim on a key had neither the mapping nor the fate.

**Fix.** The executor reads the mapping from a file's meta, which a tombstone keeps from level 6. Another time or tag is refused. Another unit or ignored name is refused unless the footer shows that the file has no use for it, since later files may bring new columns. Another fate is refused.

**Cost.** Each remembered original takes its meta more, about 100 bytes. One that release 13e2537 adopted, and that was merged or rewritten at level 5, has no record, so every later run refuses it and exits with 3, until its rows have expired or its table is dropped. The table's schema was weighed as evidence, but other writes add tags to that.

**Test.** `TestAnOriginalWasNotAdoptedBeforeUnderOtherTags`, `TestAnOriginalWasNotAdoptedBeforeWithAnotherFate`.

**What this fix missed,** by a tester (a model).

- Once the misread rows had expired or were deleted, the mapping was not compared (`adopted-before-after-the-misread-rows-went`). It is now. With no record, the footer must show that this run gives the file no other times. `TestAMisreadOriginalWasNotAdoptedBeforeOnceItsRowsHaveGone` was seen to fail with that comparison taken out.
- At level 5 it refused this build's own originals once they were rewritten (`level-5-adoption-refuses-its-own-files`). A file's id, which that level keeps, now ends in a checksum of its mapping. `TestARewrittenOriginalIsKnownByItsMappingAtEachLevel`.
