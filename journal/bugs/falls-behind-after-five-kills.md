# The cluster falls behind after five kills

**Found by** the last check of the main job, at `7bf87161`. **The cause is the cost of rules whose windows fill, and not the kills. That cost is [fixed](#the-fix).**

**How it showed.** Five nodes with heaps of 12 GB shared 24 cores with the generator. The rate is 60% of the [320,000](../cost-of-the-fixes.md#near-the-limit) that such a cluster had just sustained for 35 s on 32 cores.

```sh
taskset -c 8-31 ./dunlin bench --set full --scenario faults --faults kill --repeats 5 --rate 192000 --cards 1000000 --history 1000000 \
  --ramp 10s --warm-up 10s --cores-per-node 4 --memory-per-node 12g --seed 5309
```

| seconds of load | lag, sampled every 10 s | refusals so far |
|---|---|---|
| to 514, with four kills | 1.9 s at most | 0 |
| 524 to 581. The fifth kill came at 537, after this had begun | up to 28 s | 18,754 |
| 591 to 652 | under 0.5 s | 18,754 |
| 662 to the end at 722, with no fault | rising to 46 s | 90,301 |

The roster took 43, 66, 92, 251 and 161 s to come to rest after the five returns. Once the load had ended, the answers could be read. A limit of 800 s around the command then cut off their check.

## The same at a smaller size

Five nodes of `4162fb66`, with `--cores 2` and heaps of 3 GB, shared ten cores with the generator. Each wrote a GC log and a flight recording. A script killed a node, started it after 15 s, and waited for the roster to rest.

```sh
./dunlin bench --connect NODES --set full --rate 60000 --cards CARDS --history 250000 --ramp 15s --warm-up 10s --for 600s --expect-faults --seed 5309
```

Each row is one run. Other tests shared the machine and its disk, and the last column is the mean for all of them. The disk was hardly read, and the first three runs had no full collection.

| cards | kills | lag, sampled every 10 s | refusals | answers | disk busy, and written |
|---|---|---|---|---|---|
| 250,000 | four | under 1.4 s until 232 s, after three kills. Then up to 59 s, and 24 s when it was stopped at 374 s | 60,505 | not checked | 51%, 121 MB/s |
| 250,000 | **none** | under 0.6 s until 222 s. Then rising, to 32 s when it was stopped at 393 s | 57,865 | not checked | 50%, 89 MB/s |
| 2,500,000 | **five** | 1.4 s at most, for all 600 s. The p99 was 621 ms | 0 | right | 45%, 114 MB/s |
| 125,000 | none | 0.6 s at most, until it was stopped at 534 s | 0 | not checked | 40%, 97 MB/s |

With 2,500,000 cards, such a cluster sustained 100,000 events/s for 35 s, and no higher rate was tried. A card of the third run pays as often as one of 10 million does at 240,000 events/s.

## Cause

The rules by card and by device are behind [thresholds](../thresholds.md), which hold a key's rows of one window in a cell. A row that may bring a group to its bound makes `Releases.review` walk its cell, once for each rule that takes the row.
As cells fill, nearly every row does so, and each walk is longer. These are samples of one node's Java threads in the second run, for 30 s each:

| payments for a card, about | all threads | thresholds, for new rows | `Releases.review`, for those and for scans | scans of thresholds | mergers |
|---|---|---|---|---|---|
| 10 | 2,074 | 93 | 2 | 6 | 187 |
| 35 | 2,249 | 261 | 92 | 0 | 233 |
| 50 | 2,278 | 428 | 237 | 0 | 249 |
| 60 | 2,770 | 586 | 476 | 408 | 151 |
| 80 | 3,073 | 1,130 | 685 | 12 | 131 |

The mergers came and went, between 107 and 544. In the third run `Releases.review` had at most 12 samples a minute.

A cell of over 64 rows releases them all, and once most do, the rules leave their threshold for good. That takes two scans of all stored rows, at the pace of a build, so it slows down just when the nodes are busy.
In the second run, three minutes after the first scan began, `EXPLAIN` still showed all three rules that were watched behind their thresholds. In the fourth, cells filled while the table was half as large. The nodes used 9 of the ten cores for about 80 s, until the rules were out, and 4 to 7 afterwards.

The run that found this gave each card 115 payments in ten minutes, where the full scale gives 12. The 320,000 events/s were measured over 35 s, with cells that were nearly empty.
That run's logs were not kept, so the same cause is inferred there. A new window begins with empty cells, which would explain why it caught up once. The first run here also began to, once its inputs had passed the end of a window.

**Wrong guesses.** State that outgrows the caches, merges, and something that each kill leaves behind. The third run had the most state and the most kills, on the same heaps.

## The fix

A cell that nears a bound now counts each of its groups, so a row looks at one counter for each of its rules. Cells may have up to 512 rows, and only rows of larger ones speak for leaving.
[One row for each key](../one-row-for-each-key.md#rules-whose-windows-fill) has the options and the numbers.

## What is left

- The runs above were not repeated.
- Rules still leave in two scans once most rows are in cells of over 512, or of fewer under few rules.
- This does not explain [the earlier run](../failovers-of-format-6.md#one-node-fails) that never caught up after a fourth fault, nor [the one](../figures-of-format-6.md#long-runs) that fell behind while rows expired. Their cells were far from full.

**Test.** `PrefilterTest.aRowCostsNoMoreAsItsWindowFills` counts the rows that are walked. It replaces `full_windows_cost_more`, which passed twice after the fix, and failed at `8a6c6b5f` in a run between those. That gave 20,000 cards ten payments a minute under 120 rules, and compared the nodes' CPU time for each minute's rows. In one longer run of it, that went from 6 s for the first minute to 26 s for the tenth,
and was 2 to 5 s from the twenty-second on.
It failed in five runs of five, and passed in one with a new window for each minute's rows.
