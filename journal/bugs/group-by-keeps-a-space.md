# `--group-by 'site, turbine'` grouped by the site alone

**Found** by a tester (a model) that followed the manual as a new user.

**How it showed.** The answer had one row for each site, and no warning.

**Cause.** The second tag's name began with the space.

**Fix.** Spaces around a name are dropped.

**Cost.** A name that really begins with a space needs a backslash, and one that ends with a space needs InfluxQL.

**Test.** `TestASpaceAfterACommaIsNoPartOfATagsName`.
