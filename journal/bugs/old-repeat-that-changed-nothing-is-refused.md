# An old write that changed no row was called unsaved

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A named `INSERT ... ON CONFLICT DO NOTHING` of `5074c773` gave `INSERT 0 0`. After the upgrade and a column's rename, its repeat got `42703`. No row was wrong.

**Cause.** Such a key has no list of its rows, so its recall asks all shards. Those that never had the write say so, and the one that had it changed no row. The gateway took that for "nothing was saved".

**Fix.** A recall says so only if no shard has applied a piece. Otherwise the repeat gets `40003`, as the guide says of a write from before the upgrade that no longer fits its table.

**Test.** `NamesTest.aRecallDoesNotCallAWriteUnsavedThatChangedNothing`.

**Cost.** An unfinished search of an earlier release that has changed no row gets `40003` too.
