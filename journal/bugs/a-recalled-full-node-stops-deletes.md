# A full node that is taken back stops deletes

**Found by** an independent tester (a model) of guests and membership. It was [fixed later](recalled-full-node-fills-its-disk.md).

**How it showed.** One of four nodes was out for its small disk, and another died. The first was taken back, and a `DELETE` of one row got `53100`. In three later runs it was worse: the disk had 3 MB or less left, and the cluster had no majority. In the run whose log was read, the node had written its last 30 MB in half a second, and stopped.

**An attempt that failed.** A copy leaves room to merge the largest shard as it was before the copy. Counting the copy's own bytes towards its shard changed nothing in the real run, and held back a copy that `CheckpointsTest` expects to fit. It was taken out.

**Likely cause,** from reading. Only copies of history wait for room. Those of recent deltas never do, since no checkpoint completes without them, and here much had just been written.
