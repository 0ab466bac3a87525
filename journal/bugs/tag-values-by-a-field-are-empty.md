# SHOW took a field for an absent tag

**Found** by a model that tested public reports. `SHOW TAG VALUES ... WHERE kw > 10` listed nothing, and with `kw::field` everything.

**Cause.** The names in the condition of a `SHOW` were never resolved.

**Fix.** A condition on a field, or on `_tagKey`, is refused. InfluxDB refuses such a comparison too.

**A fault of this fix,** found by a tester (a model). A field of any one table refused a statement about all. A name now counts as a tag if any of the statement's tables has it as one.

**Test.** `TestShowRefusesAConditionOnAField`.
