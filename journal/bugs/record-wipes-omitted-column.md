# A Kafka record that left a column out wiped its value

Found by a reviewer (a model) of what the manual admits.

**How it showed.** `{"id": 1, "n": 2}` put the default in every other column of row 1. HTTP refuses the same row.

**Cause.** A source had only whole rows.

**Fix.** The option `partial`. Its default is `reject`: the reader reads the stored row, and rejects a record that would change a column that it leaves out. Sources from before keep `replace`, which they were made with.

**Test.** `SourceTest.aRecordThatLeavesAColumnOutWipesNothingUnasked`. Two older tests that rely on replacing now ask for it.

**Cost and what else was tried.** A record that leaves a column out of a keyed table costs a read, 256 keys at a time. A tester saw such records load 7 to 13 times slower, once and on shared cores. Whole records cost nothing more. Letting the shard judge would save the read, but only the reader can write a reject. A third choice, `merge`, filled the columns in from that read. A new tester (a model) showed that it undid other writers' values, in 2,000 of 2,000 rows with two sources, so it was deleted before any release. The same tester showed that a column with `DEFAULT now()` made every update a reject, so computed defaults are now left out of the check, and that a record was judged by an earlier row of its batch which was never saved, so such a record now starts a new wave. The check of `reject` had the same window between its read and its write, until [guards](source-wipes-racing-write.md) closed it.
