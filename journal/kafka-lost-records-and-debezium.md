# When Kafka or Debezium does not say what happened

A check with real brokers and a real Debezium found sources that were wrong in silence. The earlier tests used change events that
we had written ourselves, and so shared our guesses. Only the chosen option of each part was built. The others failed on paper.

## A broker that loses records

A source at offset 110 skipped 10 new records when the broker came back with 100. An offset does not name a record.

| option | why not alone |
|---|---|
| Save the leader epoch with the offset, and let the consumer check it | A broker that comes back from a copy of its whole disk uses the same epoch again |
| Save a checksum of the last record, and read it again | Compaction may have removed the record, and it does not say where the loss begins |
| Save either before each batch is sent | A second round trip for every batch |

So both are saved, with the progress, and checked at each start and after each new connection to a broker. The progress is up to 200 ms
behind the shards, and a loss within that stretch passes the check if the reader dies too. So shards count places for each leader epoch,
and take the new records anyway. A place from format 4 has no epoch, and holds for all. A keyless row's id leaves the epoch out, or a
record that is read again after the upgrade would go to another shard and count twice.

Dropping and creating the source was no way to go on: its other partitions would lose their exact places. A rewind gives one
partition new places. It carries its number, because a statement that is sent twice would otherwise read records twice.

A compacted topic that has forgotten a tombstone shows only a gap, and a first load of an old topic is full of harmless ones. So records' ages say
nothing. The source saves when it last had caught up, and stalls at a gap if that is longer ago than the retention. A transaction's end is a gap too, and can stall it in vain.

## Values that were not sent

Merging at the key's owner would save a read. But a change of key is a delete and a create on two shards, and a doubtful delete
needs a reject, which only the reader can write. So the reader reads those rows, once the batch before is saved. A batch with no such event pays nothing.

Under `REPLICA IDENTITY USING INDEX`, Debezium writes the type's zero for the key, in the record's key too. Refusing every delete of key 0 would break
sound tables. The old row shows the difference: by default it has nothing but the key, and under `FULL` it equals the stored row.

## A delete and an insert in one millisecond

A tombstone beats its own revision, and Kafka's timestamps are in milliseconds. Letting a source's rows win ties would bring a deleted
row back when a producer repeats it. The offset does not fit in the spare microseconds, but a count of deletes does, and is saved with the progress.

## Memory

`max.poll.records = 1` bounds what a poll unpacks, at the price of a poll for each record. Turns for a few sources at a time would bound everything,
but an idle source must keep a fetch open to be quick. So the deserializer ends a poll when the node's budget is used, and the size of a fetch
follows the number of sources.
