# A restore dropped the guard on the idempotency keys of format 4

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An upgraded cluster refused each earlier key. Once it was backed up and restored, two repeats counted twice, and another write under an old key was confirmed and not saved.

**Cause.** Shards are asked about such keys only in a cluster that knows of its upgrade. The backup did not carry that.

**Fix.** The backup's catalog says whether it has such writes, and the end of the restore then counts as the upgrade. A backup of format 7 cannot say, so shards are asked after each of those. There, as in a cluster that came through format 5, a key whose outcome was already forgotten bars no other user.

**Test.** `ReleasedFormatTest.theNamesOfFormat4StayUsedThroughTwoRestoresAndARestart`.

**Cost.** After such a restore, each named write first asks all shards until the restored outcomes are forgotten, as after that upgrade.
