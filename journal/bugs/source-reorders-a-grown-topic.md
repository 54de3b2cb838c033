# A topic that gains partitions leaves an old value

**Found by** an independent tester (a model).

**How it showed.** A topic grew from 2 to 3 partitions while the cluster was down. A key's old record was in one old partition and its new one in the other, and the old one was read last.

**Cause.** A new partition waits for the old ones. That keeps order only if keys move to new partitions alone, which takes a multiple of the count.

**Fix.** Any other growth is noted in the source's definition before a further record is saved, and `MovedKeys` stalls it unless revisions give the order. A new source scans its backlog for a growth that came before it. So does one that finds a multiple, which may have come as 2 to 3 to 6.

**Tests.** `GrowthTest`, `KeyPlacementTest`.

**What else was weighed.**

| option | why not |
|---|---|
| Stall only if the source was behind at the growth | Producers notice new partitions up to five minutes later, so keys move after the source has seen it |
| Save all records before the new partition's first, and then the rest | Keys move between old partitions before that record too, as in the tester's case |
| Merge the partitions by timestamp | Their readers are on different nodes. A revision column with `timestamp_column` gives that order already |

## From a sample to a scan

The first fix sampled 500 records at each end of each partition. It missed a key in the middle, in an open transaction or in a new partition. It also missed a key that moves just after `CREATE SOURCE`, and overtakes its own backlog.

| rule | verdict |
|---|---|
| Stall at any record that no standard partitioner would have put there | A proof with no second read, but it stops every producer that chooses partitions itself |
| Remember all keys of the backlog | Exact, but its memory has no bound |
| Store each key's partition in its shard | Exact, for later moves too. It adds a read and a write to each record, and an entry that must outlive a delete. [Built later](old-record-of-another-partition-wins.md), for moves after the scan |
| **Scan the backlog with the first two rules together, and stall if neither proves it** | `BacklogScan` and `KeyPlacement`. `BacklogBarrier` then holds later records until the backlog is saved |

The cost is that one node fetches the backlog once more, without parsing it, before the first row is saved. That was not timed. A source on an empty topic, one partition or a table with no key does not scan.
