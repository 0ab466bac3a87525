# A delete from one spec's rollup emptied another

**Found** by a tester (a model): `delete-from-one-specs-rollup-empties-another`.

**How it showed.** A delete that named `logins` took the only record of `searches` too.

**Cause.** A delete spreads to the rollups beside the named one, as if they all counted the same points.

**Fix.** It is refused if the named rollup's chain has a spec that one beside lacks, and that one has rows there. To leave that rollup out would not last, since a restore repeats the delete on the raw table.

**Cost.** A range cannot be deleted from just one of two such rollups.

**Test.** `TestADeleteSpreadsOnlyToRollupsOfTheSamePoints`.
