# A new source's row lost to an event that nobody had read

**Found by** an independent tester (a model) of the fixes to sources. The [rule for old events](second-source-replays-an-old-delete.md) had caused it.

**How it showed.** A key was in two of PostgreSQL's tables, and one's source had `start = 'latest'`. A new source of the other passed its record, and the table had no row of that key.

**Cause.** `RivalHistory` counted all records before the other source's position as saved.

**Fix.** It steps back only to [where that source began](skip-hides-a-rivals-lost-records.md).

**Test.** `SourceFamilyTest.aRivalsPastReachesBackToWhereItBeganAndNotToItsLastSkip`.

**Cost.** None is known.

## What is left

`new_source_yields_to_a_skipped_event`: records that a later `start_offsets` has skipped still count as saved. By reading, so do rejected ones, and all those of a rewound partition. A statement that skips does not know where its source stands, so only the end of the gap is logged.

| option | why it was not built |
|---|---|
| Count nothing before the last skip as saved | After one skipped record, a new source would again delete all rows that had moved before it |
| Drop an event only if the table has a row of its key | The new source's own first event makes that row, so its updates would be dropped |

## Closed

From format 9 on, a Debezium source is its table's only source, and the code and tests above are gone. See [Debezium: refuse what cannot be right](../debezium-refusals.md).
