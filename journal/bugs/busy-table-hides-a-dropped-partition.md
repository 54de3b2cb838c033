# A busy table hid a dropped partition from its subscription

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** A partition was dropped while a job updated all other rows again and again. Its rows stayed, and the subscription ran on.

**Cause.** The [comparison of rows](subscription-misses-an-unlogged-reload.md) left the buckets that changed after its snapshot to the next one, and called them equal after three.

**Fix.** A bucket is compared just before the first change that the snapshot lacks. If a change that the snapshot has comes even later, another snapshot is read. No bucket counts as equal uncompared: after 20 tries the subscription stalls.

**Test.** `SubscriptionTest.updatesOfAllOtherRowsDoNotHideADroppedPartition`.

**Cost.** A second snapshot compares all buckets again. The time was not measured.
