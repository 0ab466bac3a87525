# The names of a thousand files were held before any was charged

**Found** by a developer (a model), in the profile of a writer of 256 MiB whose table had field names of 60 KB. They took 42 MB that no part counted.

**Cause.** The search for a table's names asked for memory once for each batch of 1,024 files.

**Fix.** It asks as each file is opened, and stops when it is refused.

**Cost.** One use of the budget's lock for each file that is new to the cache.

**Test.** `TestNamesAreChargedAsEachFileIsOpened`.
