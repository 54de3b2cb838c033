# `now()` in a standing view

## The problem

A fraud team's first rule is "three payments in the last ten minutes", and it was refused. Such a view changes with no input. Every shard, every replay and every shadow must agree on when,
one wrong clock must change nothing, a move of the time must cost only the rows that cross it, and a cluster with no such view must pay nothing.

The options that lost were argued, and not built.

## Whose time, and where it is logged

The value is the one that [retention](retention.md) uses: the last second that a majority of the clocks have reached, which comes with each barrier.

| option | |
|---|---|
| Retention's `Tick`, in each shard's log | Each shard logs its own, at its own epochs, and it may fall. A join of two shards' rows would have no one time |
| The barrier's clocks themselves | A barrier is sent again after a failover, with new clocks. A replay would differ from the first run |
| A hidden table of one row | It has no place in a catalog, a grant or a backup, and its row reaches other shards only through a join |
| **A notice** | It governs the next epoch on every node, as a definition does. It is *passing*, like a subscriber's interest, so a checkpoint keeps only the last |

Retention's journal rejected a notice each second, since that makes new rules on every node. It does, but the plan and the catalog in them stay the same objects. And it is paid only while a view reads the time.

Since the clock stops when nothing reads it, the first view would be built at a time from long ago, and raise false alerts for a moment. Putting the time in the definition covers neither a restore nor a term in which no
majority of clocks has reported yet. So the owner holds such a definition until it has seen the clock come right.

## Telling time from a correction

As for expiry, the version's number says it. Every eighth epoch takes no write, and only there may the time move. Sharing expiry's epochs would cost no more rounds, but a row that *enters* would have the cause `expiry`.
Every fourth epoch would leave only half of them for writes in a cluster that has both. Every sixteenth would have an idle cluster run 16 epochs a second.

## The operator

| option | |
|---|---|
| A join to a clock | Every move revises every row |
| Work out when each row enters and leaves, and store those future changes, as Materialize does | It needs the inverse of the bound, which months, zones and `date_trunc` make hard. Each interval has its own store, and `OR` and `FILTER` need more rules |
| One operator that gives each row with the time, and only the rows that some reader cares about | The planner lifts conditions above joins and into thresholds, which would store that time |
| **A store by the compared value, and a stateless test for each set of bounds** | The comparison becomes a column, so `OR`, `CASE`, `FILTER` and `ON` need nothing more. The test reads from a bound's old place to its new one, so it needs no inverse, and is right even where the bound falls |

The state tree is ordered by hash. The index uses a second's number as its key, so a move is a lookup of two keys, and the runs' bounds on that column skip most files. Placing rows by that key too would send all rows of a second to
one shard, so they are placed by all their columns.

A test sits in its index's stage. In the next stage it could use an ordinary exchange, but a shadow is given its parcels by the owner, perhaps before its own index has got that far.

That a bound rises is checked by trying it at nine times. No answer rests on that check: it only keeps out bounds for which each move would read much.

## What the tests found

- A step of a build takes whole buckets of an index that it shares, and for a `DATE` a bucket is a day. Such a build flooded at every size of step, and so did the rebuild after a flood at midnight. Its second try now gets an index of its own, as it does a join.
- A first test of floods and faults left views suspended for good. The first guess, that builds still went by buckets, was wrong. A node that the test had added started after the tiny limits were set, and sized the steps by its own.
  Nodes with very unequal heaps could meet that with any view.
- A view that waits for `COMMIT` is computed from its query. With no other view that read the time, it met a clock that had never run, and gave no rows. It now takes the time of its transaction.
- With a bound that falls read as if it had risen, only the comparison with PostgreSQL on the night that New York's clocks go back failed. With writes let into the time's epochs, 3 of 4 seeds broke `CHANGES_NAME_THEIR_CAUSE`.

166 seeds of `--timed` passed: 16 from 0 on, and 150 from 100,000,000 on, where all kinds of fault are drawn.

## What it costs

Three node processes on four cores of a busy machine, which also compiled meanwhile. These are few runs, and only show the order of size.

| | |
|---|---|
| idle, with no such view | 0.05 cores in all |
| idle, with four such views over 1.5 million rows, of which none crosses | 0.11 cores. The clock takes eight epochs a second |
| 1.5 million rows that cross in one version, under three views | The read that waited for it took 0.22 s. No view was built again |
| 400,000 inserts in 20 s, under ten velocity rules of 1 to 10 s, until all rows have left | 19.0 and 16.7 CPU-seconds |
| the same inserts under ten rules with fixed windows, from which nothing leaves | 12.2 and 8.0 CPU-seconds |

## What is left

| | how to go on |
|---|---|
| The benchmark's 300 rules, and the full load | The rules [ran at 20,000 events/s](as-of-joins.md#what-it-costs), and not under the full load. Each row reaches a rule three times: as it comes, and as a pair when it crosses, of which the filter drops half. Rules of one interval share their test, and so the index of conditions |
| Rules whose other conditions differ do not share an index | Those conditions come first, which keeps a selective rule small. Lift them above the test when several rules read one table, as `JoinSharing` does for joins |
| A row stays in the index after its last crossing | No longer, [if the view needs its rows to be recent](true-size.md#views-bounded-by-now) |
| `FILTER` over a `WHERE` on the same value stores the rows twice | Merge the two steps in `TimeTests` |
| A test that floods has its view built again, though the rows could cross over several versions | That needs partial versions, as a large write has |
| A time that most clocks once put far ahead stays | A restore is the only way back. An order could reset the clock while no view reads it |
| `at > now() - ttl`, `IN` with bounds, and `now()` that reaches a comparison through a subquery's column | They are refused. The first needs a fixed length, which a column of intervals with months or days lacks |
| Expiry by slices | `Rules.clock()` is the time of each version, from which a table's horizon follows. `ClockTicks.isWanted` and `VersionClock.isReadBy` must then count a table with a retention too. `TimeBuckets` is the layout and the read by time |
