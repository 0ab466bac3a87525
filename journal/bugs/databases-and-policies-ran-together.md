# Databases and retention policies ran together

**Found** by a model that tested connectors. The export of a second policy overwrote raw points with hourly means. InfluxDB's shell could not `USE` a database that it had just created, and its next `INSERT` overwrote another's point. A pattern after `FROM` added up all policies.

**Cause.** A sole section went into the request's bucket, whatever its policy. `CREATE DATABASE` left no trace, and an empty `db` passed for none. An unnamed policy matched any.

**Fix.** Such an export is refused until the request names a policy. A node lists the databases that were created through it, and an empty `db` cannot write to a table that has one. A pattern that matches several policies reads the default one. At first it always read `autogen`, which a tester (a model) showed to miss a policy named `default`.

**Options.** Loading the section under its own policy would lock the live agents out of a database whose default policy has another name.

**Test.** `TestAnExportOfASecondPolicyGoesNowhereUnasked`, `TestADatabaseIsListedOnceItIsCreated`, `TestAnEmptyDatabaseOverwritesNoOther` and `TestAPatternReadsOneRetentionPolicy`.
