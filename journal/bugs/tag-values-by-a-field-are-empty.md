# SHOW took a field for an absent tag

**Found** by a model that tested public reports. `SHOW TAG VALUES ... WHERE kw > 10` listed nothing, and with `kw::field` everything.

**Cause.** The names in the condition of a `SHOW` were never resolved.

**Fix.** A condition on a field, or on `_tagKey`, is refused. InfluxDB refuses such a comparison too.

**Test.** `TestShowRefusesAConditionOnAField`.
