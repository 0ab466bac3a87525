# The vouch that a restore printed also ended older doubts

**Found** by a tester (a model): `printed-vouch-of-a-restore-covers-an-older-loss`. An hour was whole with 20 of 30 points, and InfluxQL counted erased points of a kept window.

**Cause.** The printed ranges are hulls, and may cover windows that the source already doubted. Those were cut out only for a promotion.

**Fix.** They are cut out for every restore that goes back.

**Test.** `TestTheVouchOfARestoreThatGoesBackEndsNoOlderDoubt`.
