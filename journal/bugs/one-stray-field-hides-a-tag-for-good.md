# One stray field hid a tag for good

**Found** by a model that tested queries and InfluxQL. After one line with `turbine` as a field, every condition on that tag matched nothing, even once the line was deleted.

**Cause.** A field hid a tag of the same name, and the schema kept the name until a drop.

**Fix.** Such a name is the field in a row that has it, and otherwise the tag. A range with no point of the field treats it as a plain tag, and so still reads rollups. That needs no new state, so tables that are already affected are cured.

**Options.** Refusing the line would break the writers that use both, as InfluxDB allows, and cure no table. Letting the tag win would let a stray tag hide a field.

**Cost.** A statement that uses such a name first counts the field. If its range has the stray line, it reads raw points.

**Test.** `TestAStrayLineChangesNothingThatOtherPointsMatch`.
