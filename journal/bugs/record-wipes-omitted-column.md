# A Kafka record that left a column out wiped its value

Found by a reviewer (a model) of what the manual admits.

**How it showed.** `{"id": 1, "n": 2}` put the default in every other column of row 1. HTTP refuses the same row.

**Cause.** A source had only whole rows.

**Fix.** The option `partial`, with HTTP's meanings. Its default is `reject`: the reader reads the stored row, and rejects a record that would change a column that it leaves out. Sources from before keep `replace`, which they were made with.

**Test.** `SourceTest.aRecordThatLeavesAColumnOutWipesNothingUnasked`. Two older tests that rely on replacing now ask for it.

**Cost and what else was tried.** A record that leaves a column out of a keyed table costs a read, 256 keys at a time. That was not timed. Whole records cost nothing more. Letting the shard judge would save the read, but only the reader can write a reject. Merging by default would keep stale values for producers that leave NULLs out.
