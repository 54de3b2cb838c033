# A spare that began to rest left a record unsynced

**Found by** the first simulation of [nodes that share starved machines](../slow-machines.md#machines-in-the-simulator).

**How it showed.** 48 nodes on six machines made no further version, and said nothing. After 20 s all writes were refused.

**Cause.** A runner syncs its log at the end of its next turn. If its spare began to rest in between, that turn never came. Any later record would have started the sync. But six machines are too few for a wide log, so the commit waited for this follower, and no later record came.

**Fix.** The log is flushed whenever a spare's runtime ends.

**Test.** `GuestsTest.aSpareThatBeginsToRestStillSyncsWhatItHasGot`.
