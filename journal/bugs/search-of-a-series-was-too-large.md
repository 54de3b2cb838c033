# A search through a series was too large

Found by an independent tester (a model) of the fixes to SQL and to values.

**How it showed.** `SELECT id FROM log, unnest(tags) tag WHERE tag = 77` got `54000` on a keyless table of 600,000 rows. 5074c773 answered it.

**Cause.** [Numbering equal rows](equal-rows-mix-their-series.md) made the gateway hold the rows three times: as the input of a rank, in its state, and as the input of the series.

**Fix.** A one-off query counts equal rows, and ranks only those that share a hash but differ. The series then streams. An array is computed before the numbering, so shards send it without its document.
Numbering on each shard was considered and not tried: the order would depend on where rows lie, and differ from a view's.

**Test.** `UnaskedOrderTest` compares the memory with that of keyed rows. `OneOffCopyNumbersTest` compares the places with a rank's.

**Cost.** A sort of one hash for each row. Before a constant series or a `LATERAL` subquery, keyless rows are still held once more than in 5074c773.
