# A scoped sender could pass for another farm

**Found** by a tester (a model). The release has it too.

**How it showed.** A token for `farm=north` sent a *field* `farm="south"`. An unscoped sum `WHERE farm='south'` fell from 840 to 40, and was refused once the raw points had expired.

**Cause.** The door checked only a line's tags, and InfluxQL reads a name that is both as the field, in a row that has it.

**Fix.** The door refuses a field with the name of one of the scope's tags. A field named as any other tag forges nothing, since the token may write that tag with any value. Letting the tag win in a query was not taken, since it would change the answers of unscoped tables.

**Cost.** One more pass over a line's fields for each tag of a scope, on the lines that no template reads.

**Test.** `TestAFieldCannotPassForARequiredTag`.
