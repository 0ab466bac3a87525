# A new leader waited for a second probe of the store

**Found** when other changes drew new times in `TestWritersThatRestartAfterSuchAnOutageNeedTheBucketOfOnlyOne`. One seed saved its first change after 10.3 s, where P4 allows 10.

**Cause.** On a bucket that takes 500 ms, that first save follows about 18 calls in a row. The writer's probe was under way when it was elected, and its term began another. It then waited for the later one, though the earlier had passed.
The sixth release has the same fault: 1 of 60 seeds took over 10 s there, and 3 of 60 here.

**Fix.** A probe that passes ends the leader's. Of 120 seeds the median is now 8.5 s, where it was 9.1, and the worst is 9.5. The test is unchanged.

**Cost.** The probe that is ended leaves its few small objects for a later one to delete, as one that times out does.

**Not built.** The leader could have waited for the running probe and begun none. But that one may hang on a request that was lost before the bucket came back.
