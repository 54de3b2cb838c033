# Runaways: halt in the epoch, suspend by a record

## The problem

A join with 100,000 rows on each side of one key makes ten billion pairs within one epoch. Epochs finish in order, so all
views stop, memory fills, and every replay does the same. A logged record alone cannot help: it governs from a later epoch,
and the cluster never gets there.

## Options

Only the last was built.

| | why not |
|---|---|
| Stop, log a verdict for the stuck epoch, and wait for it | A replay would have to look ahead in another shard's log, and epochs would have to close past the limit on unfinished ones |
| A bound for each key, which is the same however the ring is cut | Ten thousand keys with a thousand rows on each side pass it, and still make ten billion pairs |
| **A bound for each shard, with a halt that travels in place of the rows** | |

A shard's count can differ once it has split, since its halves replay its epochs. So no answer may rest on the halt being
repeated. The order to halt goes to every shard in the very parcel that lacks the rows. Whoever did not get the order got the
rows. If shards did halt in different epochs, they refuse to give a last version.

The halt is in the checkpoints, as one more part of the operator's input. Otherwise a cut between the halt and the record
would bring back an operator that lacks rows and does not know it.

## Telling a storm from a runaway

A join on a primary key or a group key gives at most one row for each row of the other side. The planner knows that, so such
joins have no fuse and pay nothing. All of Tollgate's are such. For the rest, every bound has a term that is linear in the
join's rows, which is all that one row with many partners can cost.

Growth over many epochs blows no fuse, so nodes also watch it, and log what they find. They count pairs gained, less those
lost. Counting pairs tried would take a merchant that is corrected a thousand times for a runaway. The count starts again
when a shard loads.

## What we tried

Three nodes of one core, 100,000 rows on each side, one run each on a busy machine.

| | `FROM a, b WHERE a.id + b.id = 5` |
|---|---|
| count pairs as they are tried, up to 32 million (17b6d25) | one epoch of 4.0 s, which all views waited for |
| count them beforehand, up to 8 million, and build every such join in steps (7fd0d32) | suspended after 3.2 s of short epochs |

We had guessed 10 ns for a pair that fails its condition. It was nearer 100.

A shared join is computed before its filters, so `ON a.k = b.k WHERE b.id = 3` was suspended although its result is small.
Never sharing a join that multiplies would fix that, but a hundred rules over a join on a column that merely is not declared
a key would hold a hundred copies. So the shared plan is tried first, and a build that runs away starts again with the
filters first.

## The last version

A halted operator is exactly as it was before that epoch, so keeping the view's rows costs only their memory. A plain `SELECT`
fails all the same. Most drivers hide warnings, and a fraud rule that is silently hours old is worse than an error. A view that
is suspended for its size keeps nothing, because its rows are the trouble.

## What is left

A join that grows just under the fuse is stopped a few epochs after it passes the bound on memory. On heaps of 256 and 512 MB
no node failed, but one or two of thirty writes were refused meanwhile, and the slowest read of another view took 0.6 s. A
burst on all shards at once held reads up for 1.1 s.
