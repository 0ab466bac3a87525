# Warming fetched each file once for each field

**Found** by a model that measured readers at their limit: 6,000 to 10,000 requests for each new reader.

**Cause.** Each field was a hint of its own. A wide table also filled all 32 hints.

**Fix.** Hints that pick series are joined as they are noted. Others keep their fields, since their results are cached by field, and one read fetches for all of them first.

**Cost.** A joined hint may fill half of the cache, where each of its parts had a sixth.

**Test.** `TestWarmingFetchesAFileOnceForAllOfItsFields`.
