# Corrections that do not fit in memory

**Problem.** Five corrected exchange rates change 4 million rows of a view, on heaps of 512 MB. A parcel is whole in memory at both ends. [One shape](joins-in-the-tree.md#a-correction-larger-than-memory)
is stored in place, and small results fold. With a subscriber, or grouped by a text that is unique, nothing bounded the parcel.

| option | verdict |
|---|---|
| Keep parcels encoded from end to end. Argued | These rows take 130 MB on each node even so, and the sender, the link and the receiver each hold them. It only moves the limit |
| Spill a parcel, and send it in rounds by hash. Argued | It is the only way that keeps a subscriber's stream. But every operator would have to take an epoch in parts, and such a version is too large for the subscriber's node anyway |
| Suspend the view, and leave the rest to the user | The nodes live, but a legitimate correction ends a view |
| **Suspend it, and build it again at once** | A build streams at any size and already yields to live work. Reads wait for it. Subscribers must start from a new snapshot |

The rebuild follows from the logged suspension on every node, so it needs no author and survives any fault. If both sides of the join come from one table, as in a comparison with the average,
each new row would flood it again. Such a view stays suspended.

**What went wrong.** The first limit was three times a view's share, and the rows that were already held were still sent. With three shards on a core, all three nodes ran out of memory.
The limit is now one share, and those rows are dropped.

With a subscriber, other readers then waited 4 s. The switch read all of the new version, to compare it with a last one that had no rows. It now skips that.

**Results.** One run each, with `careless.py` and two cases added to it, on three nodes of one core and 512 MB. Both added cases change 4 million rows.

| case | longest wait of other views | the view itself |
|---|---|---|
| `rate-update` | 1.1 s | right |
| `cold-groups-delete`, `cold-groups-update` | 0.4 s, 0.7 s | right |
| grouped by a unique text | 1.5 s | answers after 47 s |
| with a subscriber | 0.8 s | answers after 23 s. The subscriber gets `55000` |

**Still open.** The limit does not apply to a correction in the same epoch as a build's handout.
