# History at its true size

## The problem

The target keeps 121 million payments on each shard, on nodes of one core and 4 GiB. The first run at that size, of `5a00cb2b`, held its steady load. But [one `SELECT`](bugs/long-read-stops-all-writes.md) got every payment refused, and so did [expiry](bugs/expiry-reads-whole-runs.md).
The scaled [sixth hour](hour-six-benchmark.md) had hidden both, since its files and its expiring rows fit in memory. So the benchmark now has the scenario `true-size`, whose `--share` keeps the ratio of cache to payments.

## Expiry

A run is sorted by hash, and holds up to an eighth of the retention. A step wants about 4,300 of its 15 million rows. These options were argued, and only the last was built.

| option | |
|---|---|
| Bound a slice by rows | With runs of a million rows, a changed card would read 121 blocks in place of 8, and a correction would ask as many filters |
| Split only the oldest slice, by a merge | It writes every row once more, and a step would wait for each replica's own merges |
| Cache an index from time to block | 4 B a row, but each step would read 4,300 scattered blocks |
| Cache each run's next rows, encoded | A tenth of the memory. We wrote this first, and dropped it before it ran: a merge replaces the run while a step is already logged, and that step reads the new run whole. After a late retention, every run is merged |
| **Cache each store's next rows, encoded** | One pass reads a pinned version, and later rows of those times are added as they come. Merges do not matter, and a step visits no run at all |

A pass ends where a sample of the times says, not at a share of the run's bounds. So it needs no bounds, which a join's runs from before the retention lack, and uneven times do no harm.

The shard must know what a step will read before its first step. Remembering what the last step asked for cannot tell that, so the operators say which stores they would read, by the same test that the step applies.

A shard holds the horizon only while over 20 MB are unread. The step is the least of all shards' proposals, so if each of 267 shards held one in a hundred steps for a trifle, only 7% would be taken.

## Long reads

A scan holds the segments open, and copies the list of its own stores' recent batches. Those few megabytes count as the query's memory once the shard has forgotten the version.

A `LIMIT` with no order ends early only on a shard with over 10,000 rows. Smaller relations still give their least rows, so that examples and tests read the same every time. On a large one, pages by `OFFSET` with no `ORDER BY` used to fit together by that accident, and no longer do.

## The scan

The bound is the time to read the files, check them, and decode the lanes of the columns that a query needs. These are CPU milliseconds over one shard of 7.1 million payments, in 170 MB and 436 runs, on a busy machine.

| | the old scan | `FilteredScan` | bound |
|---|---|---|---|
| a selective filter | 1,898 | 125 | 50 |
| the same in the last ten minutes | 4.9 | 1.7 | 0.4 |
| all rows, 3 columns | 1,898 | 278 | |
| all rows, 11 columns | 1,898 | 580 | |

So it is 2.5 times the bound, where we had aimed for twice. Its profile is flat. With cold files, the filter took 270 to 400 ms against a bound of 80 to 95, on a disk that is far faster than the target's.

The old scan sorted every row only so that retractions would meet their rows. Those are few, so the new one notes their keys first, and folds only the rows with such keys.
Expiry's passes do not use it. They keep whole rows in their encoded form, so they have nothing to decode.

## Builds

| option | |
|---|---|
| Each shard logs how far it has read | A step would follow local timing, and three replicas that run one shard would differ |
| The coordinator logs the next arc early, to be applied some epochs later | One slow shard still stalls that epoch, and a step's size is fixed before anyone knows its rows |
| **Shards read ahead as a cache, and barriers advise the coordinator** | A step is still one logged arc. A replica with no cache gets the same rows, only later |

A scan for each build would read the table twenty times for twenty new views. So builds share one, and only those that want under 1/32 of its rows go ahead.

### Where a step waits for messages

Among 800 nodes a step takes half a second however small it is: one epoch logs it, and the next applies it. `DistantBuildsTest` gives the simulator's links such delays, and gives each row a price. These are simulated seconds for a view that keeps 80,000 rows on each shard.

| | quick links | 540 ms a step: before | now |
|---|---|---|---|
| rows cost nothing | 0.1 | 4.5 | 3.6 |
| rows cost 16 s in all | 16.2 | 31.9 | 23.4 |

The first row gains from faster growth. An epoch's length is too noisy to show that a step cost under an eighth of its allowance, so shards now report the step's CPU time, and the next step may have 32 times the rows.
The second gains from a second step that is on its way while the first is applied. We first allowed that where epochs took long to *finish*, and gained nothing: the wait was in closing them.

A build therefore still takes about six such waits: its definition, four steps and its trial. A step in every epoch would need the coordinator to log a move before it has seen the last one govern. That was not built.

A step used to read the table at its own version, and add back what had changed or expired in that epoch. A profile showed a sixth of a build's work in those expired rows, which nothing had read ahead, since no view needed them. It now reads the version before.

## Views bounded by `now()`

Such a view used to copy every row of its table into its index by time, and keep it there. Only the last option was built.

| option | |
|---|---|
| Put a constant bound in the view's feed when it is planned | The plan would depend on the clock, which a replay does not have. The index would still grow until the retention |
| Share any longer index, and read only its recent runs | We wrote this first. A backfilled index is written in the order of hashes, so each of its runs has all times: the build read 9.0 MB, where a whole scan of the table read 4.2 |
| **An index has a span, and forgets what is older** | The plan depends on the query alone. Spans are powers of four, so rules of 1 and 15 minutes share an index, and one of an hour has another |

The test drops the rows that fail the view's condition itself. Otherwise a join could store them with their result, and the retraction of a forgotten row would never reach it.
We also wrote a halt for a time that falls under an index. No test could reach it, since the time starts anew only once all such views are suspended, those in a build included.

## A backlog of expiry

Steps of 4,096 rows would need about 40 minutes for an overdue hour at the true size, so they now grow. Our first version judged only by time and memory, and its steps outgrew what a pass keeps. Each then read a whole store on the worker. So they also stay under half a pass.

## Measured

These are single runs of `true-size` with one shard, on four cores of a busy machine, with the files in memory. The runs at the true size follow [below](#on-seven-real-machines).

With `--share 0.04 --count 3000 --rate 4000 --late-retention`, the scenario shows both stalls of `5a00cb2b`:

| | `5a00cb2b` | now |
|---|---|---|
| `slow` | 13.1 s, and 18,314 inputs refused | 6.5 s, and none |
| `shorten` | unfinished after 45 s, and 10,560 refused | 42.9 s, and none |

With 300 views and 2,000 events/s, that release refused nothing, so the stalls need the full set of views. The drain is about 19,000 rows/s, and the goal of five minutes at the true size needs 67,000.
We expect longer steps there, since a pass keeps 25 times as much, but have not seen it.

With `--share 0.05 --count 300 --rate 2000`, which is 7.1 million payments, and before builds had their own cursors, in seconds:

| | `limit` | `recent` | `whole` | `filter` | `aggregate` | `since` | `now` | `where` | `join` | `twenty` |
|---|---|---|---|---|---|---|---|---|---|---|
| `5a00cb2b` | 6.2 | 4.4 | 4.3 | | | | | | | |
| now | 0.15 | 0.28 | 1.0 | 0.67 | 1.2 | 0.19 | 6.6 | 0.76 | 1.4 | 1.6 |

The release's builds have no figure, since other work took its cores during that run.

With `--epoch-millis 1000`, `filter` took 1.0 s, `aggregate` 1.4 s and `twenty` 2.9 s. That says little about 800 nodes, since epochs came several times as often during the builds.
What counts there is the number of epochs, and `LargeHistoryTest` holds a selective build under 30. Its steps still start at 32 rows and come one at a time, so it takes longer where every epoch must.

# On seven real machines

## The question

With the stalls fixed and the filtered scan in, which of the goals hold with 121 million payments on each shard, and which gap is the worst?

**Why one machine cannot tell.** There the page cache holds every file. A node of the customer's has 4 GiB for 20 GB of files.

**Smallest cluster.** Seven nodes give two shards, so that rows cross between shards, and one node with no data. They have three cores while the history loads, and then one core and 4 GiB. The generator has a machine of 8 cores.

## What it showed

One run of `b2fbe0114`, with 283.5 million payments, 3,000 views and 11,250 events/s. It did not reach the builds, and its answers were not checked.

| | |
|---|---|
| Disk | 8.2 GB on a node, or about 175 B a payment. The goal is 220 |
| Steady expiry | Results mostly 150 to 500 ms late, but every few minutes 3 to 30 s, with refusals |
| A burst of three times the rate | 50 s late |
| `limit`, `recent`, `whole` | 0.85 s, 3.8 s and 115 s. `whole` got payments refused |
| `slow` | 77 s late, until a retry outlived `--remember-writes` and ended the run |

The profiles showed two causes: [starved operators](bugs/index-pages-starve-operators.md), and [a scan that took half of the core](bugs/long-scan-halves-the-core.md).

With no load, the same build took these times, in seconds:

| `limit` | `whole` | `filter` | `since` | `aggregate` | `join` |
|---|---|---|---|---|---|
| 0.8 | 25 | 35 | 5 | 31 | 81 |

## A cold start

The same folders were started again with empty page caches, by that build with both fixes. The first new version came 40 s after the roster, against a goal of 30: 24 s to open the state, and 15 s to replay five epochs.

The full rate was then offered at once, and **the cold nodes did not keep up**. Versions all but stopped, and owners were marked slow and handed over to replicas that were colder still. They recovered about a minute after the load had ended. There is no profile of those minutes. Three nodes of a smaller model also failed to catch up in one of two cold starts at 15,000 events/s. At 5,625 they took 40 s.

## With both fixes

The load was then ramped up over 160 s. This is one run of 285 s with no burst, and its answers were not checked. Nothing was refused while it was measured.

| | took | p99 of results meanwhile | the first run's p99 |
|---|---|---|---|
| steady | | 739 ms | 36 s, with a burst |
| `limit` | 0.6 s | 479 ms | 858 ms |
| `recent` | 2.1 s | 509 ms | 2.3 s |
| `whole` | 53 s | 750 ms | 12 s |
| `slow` | **failed** after 97 s | 2.6 s | 77 s |

`slow` got `57P03` when a spare was voted out. That spare had fallen 38 s behind, and a full collection, which left 77% of its heap in use, stopped it for 1.8 s. We do not know what filled it. Two heaps had also filled while the first run loaded its history.

## Builds under load

A last run on the same nodes was to time the builds. It began three minutes after the one above, with a ramp of only 40 s and 40 s of warm-up. **It failed, and timed nothing.**
The steady load was already up to 15 s late, with refusals, and one owner was marked slow and handed over. During the first build, `filter`, results fell 35 s behind, and after 46 s its statement got "the cluster is not available". So did all later tasks.

We have no profile of it. We guessed that an owner at this size has no CPU left. The earlier profiles show that it [waited for the disk](files-beyond-the-cache.md). A smaller model then showed that [spares read whole runs for expiry](bugs/spares-read-whole-runs-for-expiry.md), and that [the steps of builds grew without bound](spare-time.md#steps).

# On seven machines again

## The question

With a real page cache of about 1 GB for 8 GB of files, do those three fixes keep every task from getting writes refused, and what does each task take? The model only drops files from the cache now and then, and has one shard of a third of the size.

## What it showed

Nothing of that. The run [failed while it loaded its history](bugs/bulk-load-fills-owners-heaps.md), so the question was still open. [A later run](cold-scans-and-drains.md#a-tenth-on-seven-real-machines) has a tenth of the size.

# On seven machines, a third time

## The question

The same, with the fix of the bulk load, and with checked answers. A second cluster with a tenth of the history runs beside it, to show which costs grow with the history, and is given back first.

## What it showed

**The first try, on `dc55884a6`, failed.** The large load fell to 45,000 payments a second, and we ended it. On the tenth, every build timed out after 120 s and 0.56% of the inputs were refused, with right answers.
Both had one cause: after a bulk load, [the planner's own moves held up all builds](bugs/moves-hold-up-builds.md). We had also pinned the nodes to one core for the first three minutes of the load, by mistake.

**The second try had right answers and refused nothing, but most tasks miss their goals.** It was `dd08a8a36`, whose benchmark begins its history at the real rate, so that those moves end while the table is small. That build has none of the [later changes to builds, drains and starts](cold-scans-and-drains.md), and there was no time for a third try.

```sh
machine.sh generate run --scenario true-size --shards 2 --share 0.85 --rate 11250 --seed 70412 --batch 50ms \
  --ramp 120s --warm-up 60s --for 120s --patience 150s --tasks limit,recent,whole,since,filter,where,aggregate,join,now,twenty,beside,shorten,cold
```

The nodes had `--shards-per-node 1 --nodes-per-shard 3 --epoch-millis 190 --keep-changes 1m --remember-writes 10m`. The 241 million payments loaded in 42 minutes, with no full heap, though single epochs took over 20 s. A profiler sampled each node for 12 s of every minute.

| | goal, s | took, s | on the tenth | p99 meanwhile, ms |
|---|---|---|---|---|
| two minutes with no task | | | | 364 |
| `limit` | 0.1 | 0.54 | 0.43 | 347 |
| `recent` | 1 | 1.5 | 1.1 | 372 |
| `whole` | 30 | 32 | 3.1 | 357 |
| `since` | 2 | 10 | 3.0 | 5,042 |
| `filter` | 10 | 24 | 3.3 | 465 |
| `where` | 20 | 46 | 4.3 | 611 |
| `aggregate` | 45 | 139 | 6.4 | 4,161 |
| `join` | 60 | over 150 | 14 | 1,461 |
| `now` | 2 | 40 | 11 | 6,548 |
| `twenty` | 120 | over 150 | 39 | 1,897 |
| `beside` | twice `filter` | over 150 | 26 | 6,570 |
| `shorten` | 300 | over 150 | 56 | 1,241 |

The tasks were cut off at 150 s, so `shorten` was not judged. The retention took 229 s more to end. Over the whole run the p99 was 3,908 ms.

- **Reads stop nothing now,** and steady expiry is within its 500 ms. That stretch was two minutes and not twenty, and had no burst. A node had 7.6 GB then, which is about 190 B a payment on three nodes.
- **Builds still show.** Only `filter` stayed within 1.5 times the steady p99. We have not explained why `since`, which reads little, made results 5 s late.
- **A killed owner** made results up to 2.2 s late, where the goal is 1 and the release took 12. They were 2.4 s late again as it returned, and had been 1.8 s late with no fault 10 s earlier.
- The cold start was left out, since it had [cost the tenth its check](cold-scans-and-drains.md#a-tenth-on-seven-real-machines).
