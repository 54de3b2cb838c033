# Moved rows were lost if the connector sent no transaction metadata

**Found by** an independent tester (a model) of the fixes to sources.

**How it showed.** With Debezium's default of `provide.transaction.metadata=false`, 213 of 500 rows that moved between two sources of one table were lost. Both sources ran.

**Cause.** Such events wait for no other source, so only the [rule for old events](second-source-replays-an-old-delete.md) orders them. Its check raced with the other source's save.

**Fix.** The readers of one table take turns. Each checks, saves, and tells the others of its last event before the next may check. That holds for PostgreSQL's snapshots too.
To order them in `Whereabouts` was weighed. It needs a transaction's end to know which sources to wait for.

**Test.** `fixed/test_moved_rows_are_lost_without_metadata.py`, with a real connector.

**Cost.** Such sources no longer save at the same time, nor read the next batch during a save. It was not measured. A moved row may be missing for a moment, as `unchecked = 'transactions'` allows.
