# A restored webhook's versions were below its receiver's

Found by an independent tester (a model) of the operator's tools.

**How it showed.** The old cluster restarted after the restore, and posted a change. The receiver then skipped all that the restored sink sent.

**Cause.** Versions skipped to the time only as the restore began, and the old cluster's did again at its cold start.

**Fix.** A restored sink's first writer logs the time, versions skip to that 200 epochs later, and the writer waits for it.

| other option | why it was not built |
|---|---|
| Skip in the next epoch | Gateways serve meanwhile, and one that had not yet heard would give a write a version in the gap |
| Add an offset to the versions that the sink sends | They would no longer be the cluster's, and so be no use as `min_version` |
| Have the restore skip years ahead | Later cold starts could not go by the clock, and a position has only 52 bits |

**Test.** `RestoredConnectorsTest.aRestoredSinkPassesTheVersionsThatTheOldClusterHasGivenSince`. `SinkNeedsTest` has writers and a subscriber cross the skip in the simulator, with no faults.

**Cost.** A restored sink starts 200 epochs later. It was feared that a gateway over 200 epochs behind could still give a version in the gap. There is no such gateway: an owner closes an epoch only once it has applied the barrier of the one before, a host waits for its guests, and a node that is voted out gives up its writes. Only a node's views can lag, and versions do not go by those.
