# A sink did not notice that Kafka had lost its records

Found by an independent tester (a model) of the connectors.

**How it showed.** A partition came back without its last records, while the group's offsets stayed. The topic lacked an update and a delete for good.

**Cause.** The bookmark had only a version.

**Fix.** It also has each partition's last offset and that record's version. `TopicTail` reads those records back at each start and after each new connection, compares ends every 2 s, and notices an offset that is given twice. A loss leads to a snapshot, with a `reset` in those partitions.

**Test.** `LostRecordsTest.aSinkWritesAgainWhatItsPartitionHasLost`.

**Cost and what else was tried.** A flush before each commit, and an offset for each partition in it. Not timed. Ends alone would not do: the writer's own aborted records can raise them again. A last record that was a tombstone, and has been compacted away, costs a snapshot in vain.
