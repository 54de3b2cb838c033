# An upgrade replayed commits with the new release's functions

**Found by** an independent tester (a model), before the change to Unicode's cases was released.

**How it showed.** After an upgrade from format 6, an acknowledged `DELETE ... WHERE s NOT ILIKE '%MÜLLER%'` was undone, and `SET s = upper(s)` had another value. Writes of one key were right, and the stored folders had only those.

**Cause.** A write ran under its log's `Meaning` only while it was being taken. The pieces of a commit, which a statement of several rows is, and the writes that wait behind them, run when the epoch closes.

**Fix.** `PreparedPieces` keeps each one's `Meaning` with it. A look for other late work found a large `DELETE` that is under way at the upgrade: the catalog gave its condition the old functions, but the shard kept what it had compiled. `MatchedRows` now follows the catalog.

**Tests.** The last two of `MatchedRowsTest`.
