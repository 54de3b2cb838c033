# A table's second source crawled

**Found by** an independent tester (a model) of the fixes to sources. The [rule for old events](second-source-replays-an-old-delete.md) had caused it.

**How it showed.** 150,000 rows had moved in no order of their keys. On overloaded cores, the new source read 16,500 of 300,000 records in 60 s, against 203,500 into a table of its own.

**Cause.** Each stretch of the other's topic had one of the keys, so all of it was read and parsed again for each step of each batch, one record a poll.

**Fix.** A batch searches each stretch once. A key's hash has the end of its record's offset, so only those records are parsed. A poll takes 32.

**Test.** `fixed/test_second_source_crawls.py`. In one run on crowded cores it read all within its 60 s, and its control took 24 s.

**Cost.** The rows that were found are held for the whole batch.

## What is left

Each batch may still fetch the other's whole topic, so the time still grows with the square of the moved rows, though far more slowly. Larger topics were not tried.
In `second_source_fetches_a_topic_many_times`, the broker sent 20 times the bytes of all topics for 150,000 moved rows, and 9 times for 50,000. With the keys in order it sent 5 times, at both sizes.
To hold all that is needed of each record was weighed. It takes about 64 bytes for each, and so would help only where the topic is small.

## Closed

From format 9 on, a Debezium source is its table's only source, and the code and tests above are gone. See [Debezium: refuse what cannot be right](../debezium-refusals.md).
