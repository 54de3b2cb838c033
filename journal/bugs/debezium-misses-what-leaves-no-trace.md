# A source runs on after a connector's earlier settings, or a brief partition

**Found by** independent testers (models). [The partition](debezium-misses-an-earlier-change.md#what-is-left) had been left open.

**How it showed.** A connector had turned a NULL into 30 before it was set right. A partition was made, filled and dropped between two checks. Both tables stayed wrong, and their sources showed as running.

**Cause.** Neither the events nor the catalog tell of those.

**Fix, in part.** `RowComparison` reads both tables in pages. A key that differs is proven only if Connect's slot then passes the WAL's end, the source saves its whole topic, and neither row has changed. So it needs no moment at which both sides are alike. The source then shows as stalled.
It runs once over a topic with earlier records. For a partitioned table, PostgreSQL's count of rows deleted from `pg_inherits` starts it again: that count is too vague for an alarm, but good enough for a look.
An index that was the replica identity for a moment leaves only a new `xmin` in the table's row of `pg_class`. A `GRANT` does too, so that also starts a comparison, and raises no alarm by itself.
A source that may not select the rows shows as stalled. Columns of all types are searched for a value in place of a NULL, which is what Debezium's defaults leave.

Stalling every source over earlier records was weighed, and would have met nearly all users. Comparing counts works only on a quiet table.

**Tests.** `UpstreamChecksTest.aValueThatEarlierSettingsChangedShows`, `soDoesARowOfAPartitionThatNoCheckSaw`, and the two after that.

**Cost**, not measured. The database's table is read. Each 1,000 of the copy's keys take a scan of the copy, and a pause ten times as long.

## What is left

The source shows as running until the comparison gets to the row, and the time for that grows with the square of the table's size. Its place is not saved.
It leaves out the values of floats, JSON, arrays and bytes, and the ends of long texts: `debezium_misses_earlier_settings`.
It does not run if the tables need not be equal, or if the key is of a type that it cannot compare: `debezium_misses_a_brief_partition`. That script once gave the comparison no time. Its old case, with a wait, is now its control.

## Closed

From format 9 on, the comparison covers every value and any key, and a source that cannot make it shows as stalled. See [Debezium: refuse what cannot be right](../debezium-refusals.md).
