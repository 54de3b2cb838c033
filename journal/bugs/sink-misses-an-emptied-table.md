# A sink did not notice that its table was emptied

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** After a truncate, or a crash that emptied an unlogged table, the sink added only new rows.

**Cause.** The file's number was read once for each connection, and a crash keeps it.

**Fix.** Each delivery compares the files of the table and its partitions, and the numbers of its columns. For an unlogged table it also compares the server's start and the last reset of its statistics, which a crash moves.

**Test.** `SinksBeyondKafkaTest.aTableThatWasEmptiedOrChangedIsFilledAgain`.

**Cost.** A new partition brings a refill, and so does any restart under an unlogged table.
