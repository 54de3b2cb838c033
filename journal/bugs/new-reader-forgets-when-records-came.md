# A restart changed which of a key's records won

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A correction with a slow clock came to another partition long after its key's row was saved. It won, unless the reader had been replaced meanwhile.

**Cause.** Only a reader's memory had the past ends of its partitions, which tell that a record came after a version.

**Fix.** They are saved with the progress.
If no reader saw the partition between the two records, their timestamps still decide, and the loser is listed. Kafka keeps nothing else that orders them. A stall there would also stop every source that reads such keys from a backlog.

**Test.** `MigratedSourceTest.aNewReaderKnowsThatARecordCameAfterItsKeysRowWasSaved`.

**Cost.** A keyed source of several partitions saves its progress each second, even when idle.
