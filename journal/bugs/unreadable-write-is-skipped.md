# A node skipped a logged write that it could not read

**Found by** a review (by a model) of the design for upgrades. No run has shown it.

**Cause.** A shard took a piece that failed to decode for a malformed message, which nobody could have acknowledged. That holds only while one release both writes and replays the log. A later release with a mistake in an old codec would have dropped saved writes in silence.

**Fix.** The node stops. So that no statement can bring that about, the one encoder whose reader was stricter, that of expressions, now refuses what it could not read back.

**Chosen against.** Decoding each piece before it is logged. That would decode every row twice, once on the event loop, and would not help against another release.

**Test.** `RecoveryTest.aLoggedWriteThatCannotBeReadIsNotSkipped`, and `ExprCodecTest`.

## Two more ways

Both were found by reading, while [upgrades with no stop](../rolling-upgrades.md) were built.

- A notice is decoded when its barrier arrives. The decoder's exception was that of a damaged message, so the engine closed the link and went on. The catalog had counted the epoch by then, and lacked the notice.
- A shard tells inputs apart by their first byte, and took every unknown kind for a notice, which it leaves to the barrier.

`Command.decodeLogged` now throws an exception that stops the node, and a shard decodes what it takes for a notice. `CatalogHistoryTest` and `LocalShardTest` have a test each.
