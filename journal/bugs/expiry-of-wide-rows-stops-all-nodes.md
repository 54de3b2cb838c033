# Expiry of wide rows stops all nodes

**Found by** an independent tester (a model) of views and expiry.

**How it showed.** The oldest 4,500 of 604,500 rows had 96 kB, and the table had a subscriber. As they expired, all three nodes ran out of heap, and again in each replay.

**Cause.** A step was sized by the mean row, and a version's changes are held whole for subscribers.

**Fix.** The sample now has each row's width, and a step is bounded in bytes too. A sample of one in 64 could still miss a few huge rows, so a table that has ever had a row of over 32 kB is searched for all of those, a part in each epoch.
The steps that format 7 has logged cannot be made smaller. Their replay keeps no changes of one with over 24 MB on a shard, so whoever resumes from before it takes a new snapshot.

**Test.** `HorizonPaceTest`. The replay was tried by hand, on folders that the last release had left down.

**Cost.** Such a table reads its expiring rows once more.
