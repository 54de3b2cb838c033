# A row whose key changed lost its large values, or got another row's

Found by an independent tester (a model) of the connectors, and twice more by an independent tester (a model) of the clients. One of the drivers found it again, with several partitions and no fault.

**How it showed.** After a node's kill, one row of 8,000 was under neither key, or archived rows had the text of the rows that took their old keys. The same followed when Connect sent a change of key again.

**Cause.** Between the delete and the create, the values were only in the reader's memory. And a reader that replayed a move took whatever row had the old key by then, and filled later events of its batch from that.

**Fix.** `Waves`. The row under the new key is saved before the delete. No other event of a move's wave has either key, so the old key gets another row only after the new key's shard has passed the move. A row that is already under the new key is kept. Values move only in a topic with one partition.

**Test.** `WavesTest` kills readers between any two shards' writes, on 2,000 seeds. `DebeziumTest.aChangeOfKeyKeepsItsValuesThroughANewReaderAndAResend`.

**Cost and what else was tried.** One more write for a wave with moves, and a wave for each move in a chain. With several partitions a move with a placeholder is now always a reject, where it sometimes worked. Still open: if Connect sends a swap of two keys again, with placeholders, the values swap back. Telling repeats by their LSN was rejected on paper, since a mistake there drops real changes in silence. The example's settings send no placeholders. A hidden table of moved rows would have needed a new format.
