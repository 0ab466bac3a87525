# InfluxQL found no points within a file's last window

**Found** by a tester (a model).

**How it showed.** Ten minutes of an hourly window gave an empty answer, in the copy of a rollup or in a rollup from level 4. `Query` refused the same range.

**Cause.** Such a table's names come from a listing, and a file's span ends where its last window begins. With no file there was no field to read.

**Fix.** The search for names begins at the start of the range's first window.

**Test.** `TestARangeWithinTheLastWindowOfATableWithNoSchemaIsNotEmpty`.
