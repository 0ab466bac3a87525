# A large row group of an original was fetched whole

**Found** by the model that built adoption.

**How it showed.** A delete from an original of 800 MB in one row group took a writer to 20 GiB, on a large machine with no `--memory`.

**Cause.** Such a group is decoded in parts, but each part fetched all the bytes of its columns.

**Fix.** Of a group of over 256 MiB, a part fetches 128 MiB ahead, and the rest 8 MiB at a time as it decodes. The same delete peaked at 5.2 GiB. To fetch only a part's own pages would need an offset index, which most writers leave out.

**Cost.** That delete took 52 s in place of 40, in one run each on four busy cores. A core is held while a piece is fetched. With `--memory 1GiB` the delete still fails, and says that it needs about 690 MiB.

**Test.** `TestAPartOfALargeRowGroupNeedsOnlyItsOwnBytes`.
