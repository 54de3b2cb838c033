# A late refusal says that a saved write has failed

**Found by** reading `PendingWrite`, after [a write was saved in part](refused-write-is-saved-in-part.md). It has been shown only with scripted shards, not in the simulator or on real nodes.

**How it showed.** One copy of a named write fails its trial, and another commits before that refusal is logged. The first copy's client should get `40003`. It got the trial's error, which says that nothing is saved.

**Cause.** The gateway doubted a refusal only if a shard told of changed rows, and the write was not staged. But a shard answers a refusal with its first piece alone, and in a search that piece may have changed no row. And a staged write's refusal hears of a piece only if another copy has committed it.

**Fix.** Both answers now give `40003`.

**Tests.** `aRefusalThatMeetsOnlyTheFirstOfSeveralSavedPiecesIsInDoubt` and `aStagedPartWhoseRefusalMeetsACommittedCopyIsInDoubt`, in `SearchRetrialTest`.
