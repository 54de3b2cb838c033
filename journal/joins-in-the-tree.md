# Joins that keep nothing but rows

## The problem

A join held both sides in the heap, with a count of matches beside each row of an outer, semi or anti join. A new owner had to load all of it, and
count again. Under the bespoke set each outer or semi join also stored every payment, because the planner lifted its filter to share a join that
nobody else had. Loading 200,000 payments took five nodes of 16 GiB down. And the merchants' join was found to be hot only after 8.5 million events, which then
all moved during the run.

## What it came to

`FlowBenchmark` in one thread, with four shards, 500 rows each in an epoch and 2 million cards. One run of each, side by side on a busy machine, of commit `a1996dc9` and its parent.
It has no hot-key orders, so the merchants' join stays by its key in both.

| for each payment | CPU | checkpoints, one copy | heap |
|---|---|---|---|
| core set | 4.1 to 2.0 µs | 49 to 36 B | 101 to 2 B |
| the full set's 570 views with joins | 5.9 to 4.4 µs | 87 to 60 B | 248 to 98 B |

Garbage rose by 5 and 15%. On real nodes the bespoke set's profile is flat: joins take 15 to 23% of it, and the rest is spread over many small lanes and stores.

## Match counts

| option | verdict |
|---|---|
| Store the counts in the tree. Argued, not built | A new card would rewrite all of its payments, and format 4 has no counts to start from |
| Cache the counts, and compute them on a miss. Argued, not built | All of a key's rows must then be in memory at once, which a merchant's are not |
| Count when a change matches a row, and stop once the answer is clear. **Chosen** | No state. If the condition ignores the changed side, one count for the key decides for all its rows, and a replace decides nothing |

The worst case is a row that matched everything and is deleted: each partner then tries all its other candidates. That is bounded by the pairs that the join
has tried before, which the limit on runaways bounds in turn.

Left changes meet the right side at the version before, and right changes meet the left side at the version after. The old order of four steps made
no pair that it then took back, but needed a version in the middle of the epoch. Now a key that is replaced on both sides in one epoch gives four rows in place of two.

## The cache

An LRU of keys would need an entry for each absent key, and 10 million reads by key to get warm, at about 8 µs each. So the cache is all rows whose
keys hash below a point. Misses pay for a scan that moves the point on, and a change outside it is ignored. With even access, a fixed part hits as often as an LRU does.

Which side deserves one was our first mistake. We compared two decaying counts of reads and changes. Loading the cards probed the empty payments
10 million times, so the payments were cached for millions of events after that, and adding to that cache was 26% of the benchmark's thread. A balance with a cap
forgets within a quarter of the cache's size.

## Sharing

We expected to need arrangements for all 1,500 joins of the bespoke set. For 900 of them a rewrite is enough: with one partner at most, `LEFT JOIN ... AND c` is a
left join on the key and a `CASE`, and semi and anti joins are filters of it. They read two operators. A quarter of the payments have no device, and would
have met on one shard, so a NULL key is replaced by a hash of the row.

| option for the 300 self-joins | verdict |
|---|---|
| Each keeps its filtered rows | By the generator's distributions, 14 right rows an event, and twice that with buckets of time |
| One join of the union of their filters. Argued, not built | One careless view would suspend them all |
| Each keeps its left rows and its fuse, and reads one arrangement in place. **Chosen** | The arrangement is an anti join with no right rows, so it needed no new kind of operator |

Buckets of time had each join's own width, which left nothing to share. Inner joins now round the width up to a power of 8, and copy the left side. So the
set would have three arrangements, though [at first it read none](unlike-queries.md#the-arrangement-that-nobody-read). The price is up to nine times the rows in range for a busy key, where it was two.

Aggregates that are matched at the root do not read these arrangements. For them a shuffle is only transport, chosen row by row, and a join needs every row.
A table is not its own arrangement either: a join on its primary key stores the columns that it reads a second time. That costs nothing for an event.

## Only the columns that are read

NULL in place of unread columns would have kept one store, but those still cost a gather at every step. So each set of columns is an inlet with a store of its
own, and widening is the same move as spreading. Reads add the stores up.

We first pruned many-to-many joins too. A test of runaways then stopped failing: its 3,000 rows had folded into one of weight 3,000. That looked like a gain, but five
such inputs overflow a weight, and the binder caps weights only where rows have no key. So those joins keep a key of each row.

## What the order by key costs

The tree sorts by the join key, so a build can no longer cut a join's rows by the hash of the whole row. A salt in the key would spread a hot key, but multiply every
read by key. So one key's rows come in one epoch, in slices, as in a storm. Joins in which that could be too much take no later readers at all.

The fuse counted pairs beforehand, against the join's exact size. The tree's counts depend on its merges, and a replay must blow the same way. It now
counts pairs as they are tried, against the rows that have the changed keys, and counts those only when an epoch is large.

## Copying the small side

Over empty tables nothing says which side will be small. Copying at once would copy 200,000 cards to every shard and then take them back, and
would bar a later spread. So a join over a small many side starts by key, and is spread once that side has brought a shard more rows than a copy would.
Over a large one the planner goes by a logged fact, that a table once had too many rows.

That rule copied Nexmark's auctions within a second, though they grow with the bids. At 200,000 auctions the join went back to its key, with every bid so far. Now only the rows count
that came while the small side changed by under a 64th. On three nodes of one core at 70,000 events/s, timed over the 25 s in which that move fell, q4 took 37 and 39 µs an event before, and
32 and 30 after, in turns.

## A correction larger than memory

Five exchange rates change 4 million kept rows, on three heaps of 512 MB. A parcel is whole at both ends, so all three nodes died, also with the joins in the tree.

| option | verdict |
|---|---|
| Send parts of a parcel early, and store them as they come. Argued, not built | It is general, but after a failover a receiver could not tell which parts it has |
| Halt the view, and build it again. Argued, not built | General too, but subscribers would lose their stream |
| Place kept rows by the plain hash of their key, and store those that need not travel at once. **Chosen** | It covers a spread join under a view that nobody watches, and nothing else |

The read that followed then failed after 2 s, while the correction was still at work. A read now waits longer if the tables have reached its version.
Another table's writer still waited 2 to 5 s. We suspected a long turn of a worker or a pause, and a watchdog found neither. The wait began when the correction had
finished: its rows kept memory short until the next checkpoint, and small writes could pass a backlog only while some view lagged.
