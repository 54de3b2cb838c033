# A topic that gains partitions leaves an old value

**Found by** an independent tester (a model).

**How it showed.** A topic grew from 2 to 3 partitions while the cluster was down. A key's old record was in one old partition and its new one in the other, and the old one was read last.

**Cause.** A new partition waits for the old ones. That keeps order only if keys move to new partitions alone, which takes a multiple of the count.

**Fix.** Any other growth is noted in the source's definition before a further record is saved, and `MovedKeys` stalls it unless revisions give the order. `CREATE SOURCE` samples both ends of each partition for a growth that came before it. So does a reader that finds a multiple, which may have come as 2 to 3 to 6.

**Tests.** `GrowthTest`.

**What else was weighed.**

| option | why not |
|---|---|
| Stall only if the source was behind at the growth | Producers notice new partitions up to five minutes later, so keys move after the source has seen it |
| Save all records before the new partition's first, and then the rest | Keys move between old partitions before that record too, as in the tester's case |
| Merge the partitions by timestamp | Their readers are on different nodes. A revision column with `timestamp_column` gives that order already |

**Left.** A sample can miss a growth if the producers have a partitioner of their own. To be sure would take a pass over the whole backlog, with all its keys in memory.
