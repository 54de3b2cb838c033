# Each Kafka record once, in and out

## The problem

A write is atomic for each key, not across shards. A reader that dies leaves its last batch on some shards and not on others. One that
was paused wakes up and sends it again, after newer rows. And no node may be in charge of telling readers apart.

## In

Only the last of these was built. The others failed on paper.

| option | why not |
|---|---|
| Commit offsets to Kafka, and rely on keys | A replay takes keys back to old values, which subscribers see. A table with no key gets duplicates |
| Name each batch with a write id | A repeat must be cut exactly as the first copy was, so each batch's bounds would be logged first: two round trips. Compaction changes what is between those bounds. And shards forget outcomes, so after a long outage a batch is "too old to check" for good |
| Fence readers with a token on every shard | It stops the zombie, but does not say which shards got the last batch |
| The offset as a hidden revision column | 8 bytes a row and a tombstone for each delete, for ever |
| **Each shard keeps the last place that it took of each partition** | one number for each shard and partition |

Every row carries its partition and place. A shard skips a row at or below its mark, and raises the mark in the same log record. That is right if
a shard never sees a row before it has taken all its earlier ones. A reader ensures it by sending a batch only once the last is saved, and by starting
from an offset before which all is saved. A zombie keeps both rules, so **there is no fencing**, and two readers of a partition only waste work. Marks
live as long as the source, so the length of an outage does not matter.

- **Splits.** A mark follows from the log alone, so both halves keep the whole's.
- **No key.** A row's hidden id is its source, partition and place, so every reader sends it to the same shard. For the same reason a key takes no `now()` or random default.
- **Where to start** is a row in a hidden table, written up to five times a second and not waited for. Its offset is a revision column, so a zombie cannot lower it.
- **Rejects** are keyed by topic id, partition and offset, and saved before the batch. Marks would not do: two readers may judge a row's age differently, and it could end in neither table.
- **A truncate** is deletes at one place that do not raise the marks. A shard that has a later row ignores them. The offset after it is saved before any later row is sent.

With the skip taken out of `SourcePlaces`, `FaultsTest` fails: a key went from 14,641 back to 6,097 in the sink's topic.

Placement is the ring's: partition p of a source is at a hashed start plus p golden-ratio steps. A consumer group would have made the broker a master, and
cannot see Dunlin's failovers.

## Out

The first plan was plain writes, the version saved in Dunlin afterwards, and consumers who drop repeats. It has two holes. A zombie's
old record can be a key's last, which compaction then keeps. And a resume may get one net difference in place of several versions. If the topic is
ahead of the saved version, a key that came and went in between is never deleted.

So the version is committed in the Kafka transaction that holds its records, as the metadata of a group's offset. The topic and the bookmark cannot
disagree, and the transactional id fences zombies. Kafka drops the bookmark with the topic, or after a week unused, and a snapshot follows.

A transaction for each version would fall behind whenever a commit takes longer than an epoch. Each takes all versions that existed when it began.

When the changes are gone, only the topic knows which keys need tombstones, so the sink reads it. Keeping a copy of the keys in Dunlin would double the view.

## The client

- It takes any four bytes for a length, and allocates that much. `HTTP` is 1.2 GB, and a node exits when it is out of memory. So `Knock` tries each given address first.
  It does not try the addresses that brokers advertise.
- A poll is silent when brokers are down or the topic was made anew. The reader asks for the topic's id before it saves each batch, and once a second.
- `fetch.max.bytes` counts compressed bytes, so a batch is gathered from small polls and bounded by what they unpack to.
- A topic whose `max.message.bytes` is too small for an abort marker left `initTransactions` timing out. A first version of a test met that.

## Speed

The sink was the slowest: in a profile, its thread spent half its time encoding and half in `send`. Second passes of `KafkaSpeed`, one run each, on a
machine whose load average was 35 to 100:

| sink | records/s | JSON source in the same run, which did not change |
|---|---|---|
| one thread | 287,000 and 290,000 | 834,000 and 812,000 |
| slices encoded on other threads | 328,000 | 605,000 |
| and lz4, with the system's send buffer | 409,000 | 1,049,000 |

I expected the first step to double it. The last column shows that the noise is as large as the gain, so these need a quiet machine. A view that changes
faster than this needs a writer for each partition, and so subscriptions to a part of the ring.
