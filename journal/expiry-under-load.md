# Expiry under load

Superseded by [expiry by slices](expiry-by-slices.md).

## The problem

At the customer as many rows leave as arrive. On five machines with the full set and a retention of a few minutes, 150,000 events/s held until
expiry began and then fell 14 s behind, with over a third of the cores idle. The disks did not level off. A fault during expiry stalled
acknowledgments for 15 to 30 s.

The plan was to stop sending expired rows through the operators. We measured first, and found that those were the smaller part.

## Where the time goes

One shard's plan in one thread, with the table's store and one copy's merges, at 7,500 events/s and a retention of 5 minutes. Rows left as a sweep takes them,
and 2% were late. It was a variant of `FlowBenchmark` on a busy machine, before merges left long runs apart. Times are for each event.

| | before expiry | with it |
|---|---|---|
| operators that work in each epoch | 10 µs | 13 µs |
| those that nobody follows | 2.0 µs | 3.7 µs |
| sorting and encoding | 2.5 µs | 3.8 µs |
| merges, for each of the three copies | 3.5 µs | 8.1 µs |
| written, and read by merges | 140 B, 280 B | 284 B, 890 B |

So retractions add about 6 µs to the plan, and 14 µs to the merges.

## Dropping whole slices

| option | verdict |
|---|---|
| Every row carries its slice of time, and views subtract a slice in one version. Argued | Thresholds and joins must still visit each row of a slice. A step of 15 s would stall its version for up to a second, which is the whole goal. Steps of 3 s would keep partials from folding. A retention is also set after the views are made, so each `ALTER` would rebuild them all |
| File rows under the epoch in which they came, drop old epochs, and send only the difference. Argued | It needs no column, and the difference is a few percent. But a join files a corrected card's rows under the wrong epoch, and so does every build and move. It has the same stall |
| Keep the retractions, and let files drop them with their rows unmerged. **Built as `dfd4cf28`, and removed** | No gain: see below |
| **Keep the retractions, and remove the stalls** | Chosen. Expiry stays smooth, and exact for every kind of view |

In `dfd4cf28` a shard added up each store's weights by time. No weight is ever below zero, so a sum of zero proves that all rows before some time have cancelled.
It logged that time, and merges then dropped such rows wherever they lay. It had to be logged, since replicas mix the deltas of different owners: one that had dropped the
rows, beside one that knew of no reason to drop their retractions, would give a wrong answer.

| merge policy, over six or seven minutes of expiry | read by merges, for each event |
|---|---|
| no discards | 890 B |
| discards, with covered retractions counted as garbage | 890 B |
| and each file cleaned by itself, with large merges by size barred, at half the rate | 980 B, against 860 |

On a store of plain rows it saved a fifth to a third of the rewriting, with a higher peak on disk. But under the full set half of the bytes are groups of windows longer than the
retention, and those never cancel by time. They force the merge from the oldest file, which rewrites all else too. With six hours every window is shorter than the retention, so it may pay
there. We could not run that, and did not keep a logged protocol on a guess.

## What was wrong

| symptom | cause | change |
|---|---|---|
| stalls after a fault | A slice was sized from the worker's last report, by the rows of its last five epochs. A stalled worker's report stays the same, so each fourth epoch logged another slice as large as the backlog. We found that by reading | Each written row pays once. Slices wait while results are late, for up to an eighth of the table |
| disks grew, though the merge thread was 30% busy | Merges by size were chosen first. While they were short of time one was always due, so the merge for garbage never came | Garbage goes first, and hurries a large merge that is in its way |
| merges were short of time | Any run with many retractions was joined at the first level, though they were of rows minutes older | A sample says whether they cancel. If not, the runs keep their bytes |
| caches grew for as long as an hourly window | A threshold's cache only appends, deletions too | A scan fills a new one once two thirds of it are deleted rows and deletions |
| pauses of a top-N | A window that drains made it read its whole partition three or four times, and sort its best rows again at each step | A refill keeps an eighth of what it read, and sorts when its rows have doubled |
| a sweep took 17% of the slower nodes' workers | Each step of 8,192 rows opened a block of every run again | It scans in longer steps |

One cause was not expiry at all. A threshold gave up after some minutes at any high rate, and its two scans fell in the minute in which expiry began.

## What came of it

[The runs](figures-of-format-6.md#long-runs): 150,000 events/s now hold for 30 minutes, on level disks. A kill during expiry, in one run, stalled acknowledgments for 0.9 s.
**The goal was missed.** It was 60% of the sustained rate, which meanwhile rose to 400,000, with p99 under 1 s in every minute.

At 200,000 the nodes fell behind after ten minutes, while each used 2.2 to 2.9 of its 4 cores. Thresholds renew their caches at about that time, and the caches reach their budget.
We have not shown that either is the cause. Profile that minute first.

Two more attempts did not do what we hoped:

| attempt | result, in the benchmark of one thread |
|---|---|
| Drop a group from the cache when expiry empties it. Kept | Caches still grew by about 60 MB a minute for each shard, until the budget stopped them |
| Let a top-N keep whole partitions while it has room. Not kept | No refills after the first window, but 2.3 µs more for each event, and the first minute's stalls remained |

A refill still takes one turn of its worker, which was up to 0.8 s. It has to go in steps before every minute can stay under 1 s.
