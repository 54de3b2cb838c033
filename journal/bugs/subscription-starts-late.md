# `SUBSCRIBE ... WITHOUT SNAPSHOT` starts after its `DECLARE` has returned

**Found by** an independent tester (a model) of the write path.

**How it showed.** A row that was inserted after the `DECLARE` never came, in 28 of 30 tries.

**Cause.** The start was picked only once the feed's notice had been logged and applied.

**Fix.** The statement waits for its first version.

**Tests.** `SubscribeTest.oneWithoutASnapshotGetsEveryChangeAfterItsDeclare`.

**Cost.** Such a `DECLARE` takes a few epochs.
