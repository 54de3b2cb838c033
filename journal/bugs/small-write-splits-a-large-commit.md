# A small write leaves a large commit half saved

**Found by** an independent tester (a model) of the fixes to commits.

**How it showed.** A transaction of one row changed a row of a commit of 100,000, which was being saved in parts. That got `40003`, and so did every repeat.

**Cause.** The first form of [whole commits](../atomic-commits.md) dropped the claims of keys, which a commit in parts still needs.

**Fix.** Its trial holds its keys in the owners' memory. Unlike the old claims, holds stop plain writes too, belong to one commit, and end with it or with the routing term.

A write that was already on its way, or a fault, could still split it until it was [staged](../staged-writes.md).

**Test.** `LargeWritesTest.noOtherWriteSplitsALargeCommit`.

**Cost.** Writes of those rows wait. Other puts into that table take a round trip more meanwhile.
