# Figures from before the state tree

These runs are of the release `5bce8da`, or of commits shortly before it. Its checkpoints were replayed into memory, and each roster stopped every shard.
Defaults and goals are those of that time. [Performance](../docs/performance.md) and [failover figures](failovers-of-format-6.md) have the current ones.

## Performance

What five nodes with 20 cores between them sustain on the [Tollgate workload](../docs/reference/benchmark.md), at full scale: 10 million cards,
as many devices, and 5 million payments of history. The log and the checkpoints are on three nodes each. Each row is one run on a fresh
cluster, and its checked answers were right, also where the rate was not sustained. **The rates are those tried, and not maxima.**

### Machines and method

Each node had a virtual machine with 4 AMD EPYC cores, 16 GiB and JDK 25, and the generator had one with 8 cores. All links had TLS, and went through
tunnels that use the machines' cores. There were three such sets, A, B and C. Machines differ in speed, and B did worst, so compare within a set.

```sh
./dunlin node --dir DIR --listen 0.0.0.0:6432 --advertise HOST:6432 --join NODES --credentials CREDENTIALS   # on each of five
./dunlin bench --connect NODES --warm-up 30s --set full --rate 300000 --seed 116
```

*Tuned* nodes also had `--epoch-millis 50 --shards-per-node 4`, where the defaults are 20 and 8. Times are in ms. Figures are from commit `1a378cd4` unless
they name `dcf8218f`. That later commit starts the heap at its full size, and [keeps busy nodes from being voted out](busy-nodes.md).

The load is an open loop, and every wait counts from an input's planned time. A rate is sustained if, for 120 s after the warm-up, nothing
is refused, p99 freshness is within 2 s, and the lag grows by at most 200 ms. CPU-seconds are those of the nodes, without the tunnels.
[The benchmark](../docs/reference/benchmark.md) has the details.

**Freshness is that of views with a subscriber:** 400 of the 3,000. A view with no subscriber applies its input in batches, up to about 5 s late, or at once
when it is read. A read gives the same answer either way, and the work is in the CPU figures.

### Latency against load

All 3,000 queries.

At `dcf8218f`:

| nodes | events/s | set, seed | revision p50, p99, p99.9 | acknowledgment p99 | events per CPU-second | verdict |
|---|---|---|---|---|---|---|
| defaults | **300,000** | A, 116 | 163, **439**, 644 | 137 | 25,214 | sustained |
| tuned | 300,000 | B, 117 | 143, 590, 918 | 155 | 27,441 | sustained |
| tuned | **350,000** | C, 118 | 157, **454**, 672 | 169 | 29,806 | sustained |

At `1a378cd4`:

| nodes | events/s | set, seed | revision p50, p99, p99.9 | acknowledgment p99 | events per CPU-second | verdict |
|---|---|---|---|---|---|---|
| defaults | 100,000 | A, 104 | 46, 125, 213 | 67 | 12,368 | sustained |
| defaults | 150,000 | B, 114 | 123, 533, 743 | 241 | 14,465 | sustained, with `--probe` |
| defaults | 180,000 | A, 101 | 85, 357, 456 | 164 | 18,109 | sustained, with `--probe` |
| defaults | 200,000 | A, 103 | 118, 506, 612 | 232 | 19,653 | sustained |
| defaults | 250,000 | C, 111 | 164, 742, 1,055 | 305 | 22,668 | sustained |
| defaults | 300,000 | B, 105 | 450, 6,416, 9,736 | 7,540 | 25,705 | fell 10 s behind within a minute, with 15% refused |
| defaults | 400,000 | B, 106 | | | | fell 10 s behind in the warm-up |
| tuned | 100,000 | B, 104 | 64, 130, 239 | 59 | 17,074 | sustained |
| tuned | 200,000 | A, 103 | 81, 325, 562 | 167 | 24,877 | sustained |
| tuned | 300,000 | C, 115 | 129, 629, 876 | 309 | 28,968 | sustained |
| tuned | 300,000 | B, 105 | 276, 1,273, 1,506 | 767 | 27,752 | not sustained: 0.25% were refused |
| tuned | 400,000 | B, 106 | | | | fell 10 s behind in the warm-up |

An epoch has a fixed cost on each shard, so an event costs less at a higher rate, with longer epochs, and with fewer shards. Tuning has a price:
p50 is higher under a light load, and with one shard for each core a failover doubles one worker's load.

In 5 of the 18 runs of `1a378cd4` on these machines, a healthy node was voted out for a second or two while the history was loaded, before the
measurement. That happened in none of the three runs of `dcf8218f`.

### Cost against the number of queries

Default nodes on set C, each at the highest rate tried there. Three thousand queries cost 4.3 times as much as the core three, and 9.7 times as much as one.

| queries | with a subscriber | options | events/s | revision p50, p99, p99.9 | events per CPU-second | heap in use (GiB) |
|---|---|---|---|---|---|---|
| 1 | 1 | `--set core --count 1 --seed 109` | **800,000** | 36, 71, 160 | 219,691 | 13 |
| 3 | 3 | `--set core --seed 107` | **600,000** | 44, 212, 289 | 97,939 | 26 |
| 30 | 4 | `--count 30 --seed 110` | **550,000** | 45, 290, 416 | 77,862 | 31 |
| 300 | 40 | `--count 300 --seed 108` | **450,000** | 73, 658, 886 | 50,382 | 34 |
| 3,000 | 400 | `--set full --seed 111` | [above](#latency-against-load) | | | 29 |

All were sustained. Heap in use is the sum over the nodes at the end, with uncollected garbage. State grows with every payment, so a longer run needs retention or
[goes to disk](../docs/operations/size.md#memory).

### Single statements and query changes

Default nodes under the 3,000 queries. The rates are 60% and 72% of the 250,000 events/s that this commit sustained.

| | 150,000 events/s | 180,000 events/s |
|---|---|---|
| `INSERT` of one row: p50, p99 | 27.5, 577 | 17.3, 234 |
| lookup in a table: p50, p99 | 7.5, 117 | 6.0, 72 |
| lookup in a view: p50, p99 | 8.3, 126 | 6.8, 81 |
| create a view, until it is live: p50, most | 1,390, 1,546 (7 times) | 2,718, 5,120 (9 times) |
| replace a view, until it is live: p50, most | 1,521, 2,778 (13 times) | 1,699, 4,984 (9 times) |
| revision p99 during those changes | 386 | 566 |

```sh
./dunlin bench --connect NODES --warm-up 30s --set full --probe --rate 150000 --seed 114   # on B. 180000 and 101, on A
./dunlin bench --connect NODES --warm-up 30s --set full --scenario churn --history 10000000 \
  --change-every 5s --kill-every 0 --rate 150000 --seed 113                                # on A, as was 180000 and 102
```

Builds cover the 10 million payments of history and those of the run, which add over 20 million by its end.

On set A, just started and idle, `psql` with `\timing` created 20 views, each a filtered join and sum over tables of 1,000 and 50 rows. The first took 286 ms, and
the others 32 to 63 ms. Then `dunlin sql -f` loaded the 3,000 queries of `full.sql` over empty tables in 9.2 s.

### Against the baseline

The [baseline](baseline.md), commit `2d14ecd`, has no failover and writes no checkpoints. The two commits took turns on one virtual machine with 32 AMD EPYC cores and 126 GiB,
with five nodes and the generator on loopback. Nothing else ran on it, but its host was shared. These runs last 90 s.

```sh
./dunlin bench --set full --rate 150000 --epoch-millis 50 --warm-up 30s --for 90s --seed 121   # and 122, 123
```

| seed | revision p50, p99: baseline | `1a378cd4` | change in p99 | events per CPU-second: baseline | `1a378cd4` | change |
|---|---|---|---|---|---|---|
| 121 | 376, 1,641 | 71, 143 | -91% | 14,937 | 14,498 | -3% |
| 122 | 118, 299 | 70, 144 | -52% | 15,523 | 14,520 | -6% |
| 123 | 107, 266 | 69, 140 | -47% | 15,887 | 14,640 | -8% |

p99 is about half the baseline's, and **an event costs a little more CPU** in every pair. In its first run the baseline refused 1% of the inputs. That was the machine's
first run, and it waited longer for its host than in the others, so go by the other two.

### Goals

| goal | measured | |
|---|---|---|
| 3,000 queries: 25,000 events/s for each core, with p99 of 500 ms | 15,000, or 17,500 tuned, at `dcf8218f` | **missed** |
| 300 queries: 15 times Flink, or about 50,000 for each core | 9 times [Flink](../docs/reference/benchmark.md#beside-flink-and-kafka). 22,500 for each core, though 50,000 for each CPU-second. [Tuned nodes with more memory](shared-plan.md#on-a-cluster), and other cores for the tunnel, reached the rate | **missed** on these machines |
| core set: twice Flink with Kafka, or about 105,000 for each core | 1.2 times. 98,000 for each CPU-second | **missed** |
| one query: twice Flink with Kafka | 1.2 times | **missed** |
| p99.9 within 1 s at a steady load | In all sustained runs but one, which had 1,055 ms | **met** at `dcf8218f`, and missed once before it |
| a view over 10 million payments is live in 3 s at 60% load, and the others keep p99 under 2 s | At most 2.8 s. At 72% load, up to 5.1 s | **met** |
| a view over small tables is live in 200 ms | At most 63 ms, after the first | **met**, but for a new cluster's first view |
| 3,000 queries load in 30 s | 9.2 s | **met** |
| `INSERT` p50 of 5 ms at 60% load | 27.5 ms | **missed** |
| lookup p99 of 10 ms at 60% load | 117 to 126 ms | **missed** |

## Failover figures

How long failures, planned changes and overload hold up a cluster of nine small machines. The answers were right in every run. One goal is missed:
after a pause, acknowledgments take 2 to 4 s to resume.

### Setup

- Nine virtual machines, each with one node, 2 cores (AMD EPYC) and 8 GiB, with TLS. The client had 8 cores of its own. Round trips take about 2 ms,
  through tunnels that use the nodes' cores. A sync takes under 1 ms. Such machines can differ in speed by a factor of two.
- The core set of [the benchmark](../docs/reference/benchmark.md), with default settings. Larger sets were not measured.
- The data is scaled down to fit: 1 million cards, as many devices, and 1 million payments of history.
- 170,000 events/s. That is 60% of 280,000, the highest rate that these machines were seen to hold, for 35 s and with an earlier build.

```sh
./dunlin node --dir /var/lib/dunlin --credentials C --listen 0.0.0.0:6432 --advertise "$SELF" --join "$NODES"     # on each machine
./dunlin bench --connect "$NODES" --cards 1000000 --history 1000000 --rate 170000 --for 150s --p99 20s --trace times.csv
```

The faults are signals from a script, and the times come from the trace. `--p99 20s` only keeps the run from ending early.

| figure | meaning |
|---|---|
| acknowledged | the longest wait for an acknowledgment, of the writes planned around the fault |
| fresh | from the fault until the last write that took over 2 s is shown |
| refused | inputs whose batch was refused at least once. The client sends them again |

### One node fails

Goal: acknowledged in 2 s, and fresh in 4 s. Each node came back after 6 to 8 s. Nothing was refused. There was one run at each commit, on different machines.
`9fe07d89` is the later. Its run was slower between the faults too, and whether the code or the machines caused that is not known.

| fault | rows sent so far | acknowledged (s) | fresh (s) | goal | commit |
|---|---|---|---|---|---|
| `kill -9` | 7 million | 1.2 | none took 2 s | met | `9fe07d89` |
| `kill -9` | 16 million | 1.7 | 2.2 | met | `9fe07d89` |
| `SIGSTOP` | 12 million | 3.1 | 4.0 | missed | `9fe07d89` |
| `SIGSTOP` | 21 million | 4.2 | 5.3 | missed | `9fe07d89` |
| `kill -9` | 7 million | 1.4 | none took 2 s | met | `77b0207` |
| `kill -9` | 16 million | 1.2 | none took 2 s | met | `77b0207` |
| `SIGSTOP` | 12 million | 2.1 | 2.5 | just missed | `77b0207` |
| `SIGSTOP` | 20 million | 2.3 | 2.6 | just missed | `77b0207` |

A paused node takes 1 s longer to notice than a killed one. Most of the rest is the heirs' loading, which grows with the lost shards' state.
`--standby` avoids that, for about half as much heap again and 15% more CPU: [the journal](failover-cold-or-warm.md) has those runs.

### Planned changes

Goal: nothing refused, and p99 freshness under 2 s. It was met by each change of one run, at commit `8196aab`. The figures are of the
writes planned from that change until the next, 25 to 32 s later, to their last subscriber.

| change | rows sent so far | refused | p99 freshness (s) | worst (s) |
|---|---|---|---|---|
| drain, which took 7 s | 8 million | 0 | 0.59 | 0.83 |
| join | 13 million | 0 | 0.28 | 0.51 |
| [rolling restart](../docs/operations/recover.md), first node | 19 million | 0 | 0.53 | 0.74 |
| second node | 23 million | 0 | 0.55 | 0.70 |
| third node | 27 million | 0 | 0.80 | 1.01 |

The other six nodes were not restarted.

### Overload

One run, of `77b0207` with the admission rule of `2ecc33e`. The cluster sustained 2.2 million replaced rows a second, and was offered 6.6 million for 120 s.

```sh
./dunlin overload --connect "$NODES" --for 120s
```

| goal | measured, in each 20 s | |
|---|---|---|
| 85% of the sustained rate is saved | 110% to 133% | met |
| what is saved shows within 2 s | p99 from the acknowledgment: 0.9 to 1.2 s. From the sending: 1.6 to 1.8 s | met |
| memory stays flat | the least in use in all nine heaps: 7.5, 8.3, 9.0, 9.8, 9.3 and 9.2 GiB | met after the first minute |

More is saved than is "sustained", since a sustained rate allows no refusal at all.

### Power, network and lost machines

Two runs on nine such machines, at commit `2b01be6`. No promise was broken, and no log that was kept shows an exception. A power loss dropped all
unsynced writes. The first run had default settings and both loads below, and ended with 15 million inputs. The second had only the first load, on nodes that
[spill and spread hot keys](../docs/internals/testing.md), with `--grid-width 3`.

```sh
./dunlin chaos --connect "$NODES" --rate 5000
./dunlin bench --connect "$NODES" --cards 200000 --history 200000 --rate 40000 --expect-faults
```

The times are the longest with no acknowledgment, in seconds.

| fault | first run | second run |
|---|---|---|
| power loss of one node, for 8 s | 1.2 | 0.8 |
| power loss of three at once, for 8 s | 1.8 | 0.8 |
| power loss of all, restarted after 3 s | 13.1 | 9.2 |
| power loss of all, and again 7 s into the restart | | 20.7 |
| two nodes cut off | 2.3 | 1.5 |
| a node can only receive, or only send | 1.5 and 1.7 | 1.1 and 1.2 |
| four cut off from five for 13 s. Both runs had to wait for the heal | 15.4 | 14.8 |
| two machines destroyed at once, which shared two groups | 2.3 | |
| `remove-node` of both, and two new ones joined | 2.1 | |
| then power loss of all, restarted after 3 s | 18.1 | |

With `--connect`, the checker does not know the faults. The partitions were added to the second run's history afterwards, and none of the 13 writes that
went to a minority was saved.

#### From 3 nodes to 20, and back to 5

One run on 20 such machines, at commit `4879185`, with default settings and both loads, but `chaos` at 3,000 rows a second. Nodes joined two, four and eleven
at a time, and were drained five at a time. Every answer was right, and the benchmark had nothing refused. The last eleven had their shares 32 s after they
started, and the drains took 51 s in all.

**Results fell behind meanwhile.** Over the 380 s, p99 freshness was 3.8 s and the worst 6.2 s. The longest time with no acknowledgment was 1.3 s. One
new node was voted out for 1.1 s.

Goal: the busiest node has at most 1.25 times the mean load.

| nodes, once at rest | shards | largest share of the keys, over the mean | most CPU time, over the mean |
|---|---|---|---|
| 3 | 12 | 1.00 | 1.09 |
| 20 | 96 | 1.04 | **1.57** |
| 5 | 96 | 1.04 | **1.27** |

So the keys meet the goal, and the CPU time does not. At 20 nodes the busiest used 0.66 of a core, the next 0.52 and the least 0.34. The cause was not looked for, and the machines differ in speed.
While shards were still moving, the largest share of the keys reached 2.25.
