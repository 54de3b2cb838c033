# A node goes on past a logged command that it cannot read

**Symptom.** None was seen, since no two releases had run together. It was found by reading, while levels were built.

**Cause.** A write that could not be decoded already stopped its node. Two other ways did not:

- A notice is decoded when its barrier arrives. The decoder's exception was that of a damaged message, so the engine closed the link and went on. The catalog had counted the epoch by then, and lacked the notice.
- A shard tells inputs apart by their first byte, and took every unknown kind for a notice, which it leaves to the barrier.

**Fix.** `Command.decodeLogged` turns the exception into one that stops the node, and a shard decodes what it takes for a notice.

**Tests.** `CatalogHistoryTest.aNoticeOfAnUnknownLevelStopsTheNodeAndDoesNotPassForADamagedMessage` and `LocalShardTest.anUnknownKindOfInputIsNotSkipped`.
