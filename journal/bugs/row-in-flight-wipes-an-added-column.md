# A row on its way wipes a column that was added and set meanwhile

**Found by** reading, in the fix of [a source's long batch](source-wipes-an-added-column.md). It has not been seen on real nodes.

**How it showed.** A Kafka record was made into a row, a column was added, another writer set it, and the row then arrived. The value went back to what the old rows had got. Whole rows from the Java client and from a `POST` had the same race.

**Cause.** Those writers guard only the columns that they know to be left out. The shard filled in a column that it alone knew, whatever was stored there.

**Fix.** From level 6, a row that lacks added columns keeps their stored values. That is what it would have come to just before the `ALTER`. Refusing it was the other option, but a logged record has passed its place by then, and would be lost.

**Test.** `JudgeTest`.

**Cost.** None for rows that have all columns. A log of an earlier release is replayed as it was.
