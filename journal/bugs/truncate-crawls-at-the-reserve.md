# A `TRUNCATE` crawls at the reserve

**Found by** an independent tester (a model) of earlier reports.

**How it showed.** A table took 270 MB of each disk, and 58 MB were free. `TRUNCATE` had no answer in 150 s, in which it freed about a tenth of the table.

**Cause.** There were three, and the nodes were mostly idle.

- The pieces that stage its keys were admitted as if they deleted their rows, so only about 2 MB of rows went in each version.
- Its search made the owners merge each shard for quicker reads. Each such merge freed nothing, and took all spare room for several seconds.
- Its steps deleted evenly from all shards. So each round of about 10 MB cost a merge of the whole table.

**Fix.** A staged delete counts only its own bytes. At the reserve, a merge that frees nothing must be small. And there a committed delete empties the shards in bands, each about as large as those before it together. If no view reads the table, the steps of a band follow the spare room.

**Wrong guesses.** The bands alone were built first, with the gateway dropping the other shards' keys. Each step then moved a ninth as much, and it was no quicker. The merges were then taken for the whole cause of the slow staging, which took as long without them.

**Tests.** `FullDiskTest.aTruncateAtTheReserveEmptiesOneShardAfterAnother`, and `RoomTest.aMergeThatFreesNothingLeavesDeletesTheirRoom`.

**Cost.** At the reserve, reads of a shard with many runs stay slow. Under a view, steps stay small and there are about four turns in place of one. That was not timed.

With the fix the tester's case took about 100 s, in one run on three cores.
