# What storing a row costs

## The problem

Encoding, copying and merging checkpoints, warming standbys, and the table's own work took over a quarter of an event's CPU time. The aims under [`hour-six`](hour-six-benchmark.md) were 4 µs for that part, and 200 B of disk for a kept payment.

**Both are missed.** At full size the part takes 16 µs, and the disks peak at 403 B. In a small model it went from 24 to 14 µs, and from 641 to 494 B.

## Measurements

Each column is one run, in µs for an event, from async-profiler's stacks. Answers were checked and right. The commits also differ in others' changes, of which only the aggregates' writing behind should touch these rows, in "memtables".

| | small `hour-six` | | | small `steady` | | full `hour-six` | |
|---|---|---|---|---|---|---|---|
| commit | `3dc71868` | `1e8d5071` | `76991cf6` | `3dc71868` | `043d9910` | `92945429` | `099ea548` |
| merges | 8.4 | 3.9 | 2.7 | 4.8 | 2.5 | 4.9 | 2.6 |
| checkpoint thread | 5.3 | 2.5 | 1.6 | 2.0 | 1.1 | 1.6 | 1.5 |
| its links and disk | 1.5 | 1.7 | 1.3 | 1.2 | 1.2 | 1.7 | 1.6 |
| sort and encode | 2.1 | 2.2 | 1.8 | 2.3 | 2.0 | 2.6 | 2.4 |
| memtables | 1.2 | 1.4 | 1.0 | 0.9 | 0.9 | 2.8 | 1.6 |
| standbys | 1.5 | 1.6 | 1.4 | 1.9 | 1.7 | 2.0 | 1.8 |
| reading expired rows | 1.3 | 1.2 | 0.9 | | | 1.5 | 1.2 |
| table: lookup and apply | 2.9 | 3.8 | 3.2 | 2.3 | 2.4 | 3.8 | 3.3 |
| **all of these** | 24.1 | 18.3 | 13.8 | 15.3 | 11.8 | 20.9 | 16.0 |
| the rest of the node | 52 | 60 | 54 | 40 | 39 | 68 | 52 |
| peak of disk, B | 641 | 489 | 494 | | | 409 | 403 |

The small runs had three nodes with one shard each, on four cores of a busy machine, with epochs of 100 ms. "The rest" shows how busy. They took 24,000 events/s with a retention of 2 minutes, and 36,000 in `steady`.
The full runs had five nodes of 6 cores at 150,000 events/s, and closed 55 and 40 epochs a second. Their first commit already has the changes up to `043d9910`. There is no full run of `3dc71868`. The scripts are on `try/store-profile`.

## What each change gained

Several changes shared a run. Each figure is that of the methods or files which the change touched.

| change | found | after |
|---|---|---|
| `f05d79c8`, no cutoff for an empty store | 3,581 of a checkpoint's 5,021 runs had no rows | 152 |
| `d9fd5e23`, garbage is estimated from 64 stores of a segment, and directories stay parsed | choosing merges took 3.2 µs | 0.35, with the row above |
| `2bc50b52`, runs are copied unless they fold or an owner reads them | merges took 8.4 µs, and 4.8 in `steady` | 3.9 with the first row, and 2.5 |
| `4a62f93d`, a log segment ends once the earlier ones have gone | 128 MiB of log on each node | 16 |
| `9cb96e11`, the catalog snapshot is deflated | 7.7 MB in each replica | 0.74, for 34 ms of the event loop |
| `340ab716` and `70ffe02a`, no joined arrays, and no review of the chain for each piece | with the second row, 2.0 µs of the checkpoint thread in `steady` | 1.1 |
| `a4b1e237`, run-length encoded lanes | | 5 to 7% fewer bytes in `hour-six`, and 1 to 2% in `steady`. CPU time within 10% either way |
| `00143e19`, a store's bounds and sizes in one array | 1.4 µs to start reads, at full size | 0.6, with fewer epochs too |
| `261b2fa9`, expiring rows are read ahead, and kept in order of time | 1.3 µs, and a long run read in one turn | 0.9 |
| `bd451726`, no merge of a slice that the horizon is crossing | merges took 3.9 µs | 2.7, on a quieter machine. The disk's peak lost what the lanes and the catalog had saved |

## Where the disk goes

A replica in the small model at `76991cf6`, in bytes for each kept payment:

| | as it lay | merged whole |
|---|---|---|
| the table | 26 | 23 |
| the left sides of three joins | 49 | 41 |
| partial sums | 31 | 24 |
| values of `min` and `max`, ranks and other operators | 19 | 13 |
| changes kept for subscribers | 13 | 7 |
| packs that an unmerged delta kept | 16 | |

So three copies of the live rows alone take 325 B. The payment's random id is in the table and in each join, which is 30 B a copy that no encoding shortens. **200 B needs operators that store less.**
`a27b289f` went after the last row. At full size the logs are now 1% of the disk.

## Wrong guesses

- **That half of the disk was the log.** That held only for tiny runs. It was two files of 64 MiB a node, whatever the load.
- **That encoded checkpoints fill the collector's pauses.** In a rough sample of what survives a collection, they were about 6%. Rows that wait for a cut were a third. So off-heap buffers were not built.
- **That the cost follows the rows.** At 5,000 events/s a shard, a piece has 25 rows, and 940 of a checkpoint's 1,440 runs have at most 32. Encoding takes 70 ns a row in a loop, and about twice that on a node.
- **That smaller chunks in memtables would cost nothing.** At 55 epochs a second, making them took 0.4 µs. They now start with room for eight batches.

## Argued, and not built

| option | why not |
|---|---|
| The third replica merges late or never | About 0.5 µs in the model, and less in real time, where each row must be joined once. A second failure would open 90 segments |
| Followers copy the owner's merges, [as they once did](who-merges.md) | Two copies cost 1 µs, about what the first level's merges cost there. At the second level it should save 2 µs, but its p99 needs real links |
| The table as the log's blocks | The table is 1 row in 12. Its cost is lookups of corrections and each piece's fixed work, which would stay |
| A dictionary for each run, in place of each block | About 0.3 µs here. It matters for the outcomes below, and needs a place in the page cache |

## Costs, and what is left

- A merged segment has about three times as many runs, at 60 B of heap each. Heaps under 2.7 GB copy fewer. A query of a view that nobody follows reads more runs, until that has paid for a join. It was not timed.
- Runs that an owner reads are joined as before, on every replica, except long runs of sums. Three kills in a small `hour-six` gave right answers, at most 2.8 s late.
  `8093d11b` and `043d9910` ran side by side once, with 600 views, 8,000 events/s and four kills. The latest revision took 2,000 and 2,013 ms, and the worst kill's p99 was 1,464 and 1,896. On so busy a machine that neither shows a loss nor rules one out.
- With windows longer than the retention, side by side at 9,000 events/s, merges took 10.2 µs before and 9.0 after. The checkpoints' samples peaked at 628 and 505 MB.
- **The model hides the second level of merges.** In 7 minutes of `steady` at 20,000 events/s, unchecked, it took 30 CPU-seconds, or 4 µs for each event: as much as the first.
- **A remembered outcome takes 59 B** if 800 producers write, in a synthetic run, since each block spells out their names. With a writer on each of 800 nodes there is about one for each row, for 24 hours. By arithmetic that is 700 B for each kept payment. Sorted by producer it took 17 B. It has [since been cut to 6](remembered-outcomes.md).

## A second attempt

Two constants were changed together, in the small model at 20,000 events/s, with right answers. Each side is one run, and the second ran on a busier machine. **Neither was kept, and both goals stay missed.** They are on `try/store-models`.

| change | `4aaf78eb` | changed | verdict |
|---|---|---|---|
| slices of half the size, so that expired rows go sooner | a peak of 473 B, and 2.6 µs of merges | 485 B, and 2.9 µs | No gain. The model's slices were a thirteenth of the disk already. It was not run at full size |
| a cache drops expired keys once it has grown by half, not by an eighth | 0.79 µs in `KeyTable.retain` | 0.38 µs | Half a percent of an event, for caches that may be a third larger |
| all storage | 14.5 of 72 µs | 15.9 of 77 µs | |

One shard's files had 133 B for each kept payment, and 110 when merged whole. Of those, the table had 23 and the three joins' left sides 41. Dead kept changes were 5 of the other 23.

Argued, and not built:

- **The joins' left sides.** A row has 13 to 17 B, of which the random id is 8 and the time about 3. So no encoding halves it. A join would have to store only the rows that match, and scan the table when a card changes.
- **Dead kept changes.** Dropping them early copies each slice once more on every replica, for 4% of the disk.
- **Second-level merges** are not reached by this model, and were not tried.
