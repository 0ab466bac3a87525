# NaN and the infinities of an original were dropped

**Found** by the model that built adoption, which left it as a stated limit.

**How it showed.** They gave no point, and the command exited with 0. With `--delete-originals` the only copy of them was then destroyed.

**Cause.** No point can hold such a value: line protocol refuses it, and sums, bounds and JSON all rely on that. The reader took it for null.

**Fix.** The file is refused, unless `--non-finite-as-null` says that they stand for no value. To keep them would be a new kind of point. Files that were adopted before are read as they were, since their rollups have been made.

**Cost.** Files that mark a missing value with NaN, as NumPy and Polars can, need the flag.

**Test.** `TestAValueThatNoPointCanHoldIsNotDroppedUnasked`.
