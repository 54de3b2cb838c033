# When a source may pass a bad record

## The problem

An independent tester (a model) sent a Debezium update whose amount did not fit its column. The record went to the rejects, the old amount stayed in every view, and the source showed `running` with no lag.
A bad *new* row is only missing. A bad *correction* leaves a row that is false, and under `upsert` and `debezium` the table claims to mirror the topic.

## Which records stall

| option | outcome |
|---|---|
| Stall at every bad record | Not built. One poison record with no key would stop a source, and so would each correction of an expired row |
| Delete the old row, and list the record | Built only where that is the right value: the new row is older than the retention, or is a sink's error. Elsewhere a typo would remove a payment from its totals |
| **Stall if the record's key has a stored row that the record would have beaten** | Built, in `RejectedCorrections`. It costs one lookup for every 256 bad records, and nothing for good ones |

Constraints are judged for a whole wave, so the rule runs after that. It plays the wave's good events over the looked-up rows. That guess can be wrong, as when a tombstone beats a row. So it only cuts the wave before the record, which is then judged
first in the next wave, by the table itself.

## Records that are read again

After a failure, a reader starts up to a few batches back. A bad insert that was rightly passed then finds the row of a later record, and looks like a correction. A killed node must not call for an operator.

| option | outcome |
|---|---|
| Pass a record that is already among the rejects | Misses one that was *saved* the first time, and now "would wipe" a later record's value. Users also delete rejects |
| Pass it if a later record of the batch has its key | Batches are cut differently each time |
| Probe with a guarded row that the shard would skip | My first plan, and a wrong guess: guards are judged before places are |
| Save a "judged through" offset before each wave | A round trip for each wave, and a new stored column |
| **Ask the shards how far they have taken the partition** | Built. No reader sends a row beyond a record that stalls it, so a later place proves that the record was judged. It is one question, asked only before a stall, and stores nothing |

`WavesTest` kills readers between shards' writes over 2,000 seeds, with such bad inserts, and no reader may stall.

## The way on

`start_offsets` could skip the record, but it would then be in no table. And the tombstone after a skipped Debezium delete would delete by key alone. `skip_corrections` names the record, which is then read and listed like any reject.
Its value `all` gives the old behaviour. It keeps a source running with nobody on call, and is off because views then count outdated rows.

## Left

A record with no sign of a key [is only listed](bugs/correction-with-an-unreadable-key-is-passed.md). The format `json` was left out at first, which was [a bug](bugs/bad-correction-leaves-the-old-row.md).
