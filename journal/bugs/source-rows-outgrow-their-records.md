# Short records for a wide table run a source's node out of heap

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A topic had 60,000 records of two fields, for a table of 300 columns. The node that read them ran out of its 256 MB, and did so again after each restart. Of five nodes, three had stopped within 15 s, as the partition moved on.

**Cause.** A source's memory was counted by the bytes of its records. A row also has every column that its record leaves out, with its default.

**Fix.** Each record counts as the rows that it becomes, if those are larger. A poll has up to 500 records, so the rest of one goes back to Kafka once its rows have overdrawn the reader's share by half.

**Test.** `SmallNodeTest.shortRecordsCountAsTheWideRowsThatTheyBecome`, which failed without the fix. A first version, with 600 columns and two partitions, passed without it. The tester's script now saves all rows, also with a default of 20 kB.

**Cost.** Each row's cells are gone over once more, and wide rows come in smaller batches. What goes back is fetched again. It was not timed.
