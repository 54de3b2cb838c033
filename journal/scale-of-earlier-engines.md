# The scale of earlier engines

These runs are of commits that kept all state in memory. Each is one run with right answers, under 3,000 queries and 400 subscribers. [Later runs](eight-hundred-nodes.md) replace them.

## Machines and method

All machines were virtual, with 8 AMD EPYC cores and 32 GiB. Some were about 1.6 times slower than others. Their network is tunnelled, which took up to a fifth of those cores.
Nodes used mutual TLS, and heaps touched at the start. Generators had machines of their own.

Unless a row says otherwise, there were 10 million cards and 5 million payments of history. That is the scale for one machine: the workload's scale for a large cluster,
60 and 100 million, was not run. A machine's CPU is measured from outside, with the tunnel. "Cores busy" and CPU-seconds are the nodes' own count, without it.

## From 16 to 256 cores

Commit `0ebd973e`, with two nodes of 4 cores on each machine, and default options.

```sh
DUNLIN_JAVA_OPTIONS='-Xms11g -Xmx11g -XX:+AlwaysPreTouch -XX:ActiveProcessorCount=4' ./dunlin node --cores 4 ...
./dunlin bench --connect ... --set full --rate 3600000 --batch 30ms --ramp 60s --warm-up 10s --for 30s --seed 256
```

| cores | machines | `--batch` | events/s | for each core | measured for | revision p50, p99 (ms) | events per CPU-second | busiest node over the median | verdict |
|---|---|---|---|---|---|---|---|---|---|
| 16 | 2 | 10 ms | 320,000 | 20,000 | 30 s | 241, 555 | 30,802 | 1.05 | held |
| 64 | 8 | 20 ms | 1,024,000 | 16,000 | 15 s of the ramp | p99 844 | | | |
| 64 | 8 | 20 ms | 1,280,000 | 20,000 | 24 s | 3,698, 7,308 | 29,062 | 1.33 | fell 10 s behind, with 35% refused |
| 256 | 32 | 30 ms | 2,880,000 | 11,250 | 15 s of the ramp | p99 653 | | | |
| 256 | 32 | 30 ms | 3,600,000 | 14,063 | 30 s | 661, 1,279 | 29,311 | 1.38 | nothing refused, but the lag grew by 302 ms, and may grow by 200 |

These runs are shorter than the 120 s that "sustained" needs, and the limit of 16 cores was not found. They ran at the same time, and the busiest machine's CPU was 95% in the cluster of 64 cores, and 90% in that of 256.
An event costs 256 cores 5% more CPU than it costs 16. The last row is 70% of the first for each core, and just misses, so 70% of linear is not shown.

## The full load on 128 cores

Thirty-two nodes of 4 cores on 16 machines, with the commit and the options above.

```sh
./dunlin bench --connect ... --set full --rate 1500000 --batch 20ms --ramp 24s --warm-up 10s --for 120s --seed 128
```

| scenario | seed | generators | revision p50, p99, p99.9 (ms) | events per CPU-second | busiest node over the median | verdict |
|---|---|---|---|---|---|---|
| `steady` | 128 | 1 | 326, 720, 1,262 | 25,600 | 1.48 | sustained |
| `storm` | 129 | 2 | 310, 605, 753 | 25,292 | 1.48 | sustained |

The two ran at the same time, on a cluster each. There is no figure of their CPU from outside: by its own count, one machine was 50 to 55% busy.
The goal of 64 cores with a p99 of 500 ms is missed. Nothing between 64 and 128 cores was tried.

## 800 nodes

Twenty nodes on each of 40 machines, with heaps of 1 GB, and three generators. They took writes about 80 s after they were started.

```sh
DUNLIN_JAVA_OPTIONS='-Xms1g -Xmx1g -XX:+AlwaysPreTouch -XX:ActiveProcessorCount=2 -XX:-UseG1GC -XX:+UseZGC -XX:-UseTransparentHugePages
  -XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=8 -XX:FreqInlineSize=150 -XX:InlineSmallCode=1200'   # on one line
./dunlin node --cores 1 --shards-per-node 1 --grid-width 64 --epoch-millis 350 ...
./dunlin bench --connect ... --generators ... --set full --rate 1500000 --history 10000000 --batch 100ms --ramp 100s --warm-up 20s --seed 3
```

The code was close to commit `b231d7c1`. The rows ran one after another on the same processes.

| scenario | events/s | measured for | revision p50, p99 (ms) | refused | cores busy | busiest node over the median | goal |
|---|---|---|---|---|---|---|---|
| `steady`, 10 million of history | 1,500,000 | under 120 s: it fell 10 s behind near the end | 2,350, 8,008 | 4.7% | about 170 | 2.35 | p99 under 1 s: missed |
| `hot-root` | 1,500,000 | 20 s, when a generator gave up | 3,274, 7,152 | 4.1% | | | p99 under 2 s: missed |
| `steady` | 120,000 | 8 s | p99 969 | | 125 | | |
| `steady` | 480,000 | 8 s | p99 1,277 | | 149 | | |
| `churn`, with the two faults below | 600,000 | 160 s | 21,424, 40,832 | 16% | | | nothing lost or counted twice: met |

`storm` was not run at this size. In an earlier run of `steady` on this layout, at two thirds of the rate, the three busiest machines' CPU was 97 to 99%.
Most of the CPU is the [fixed cost of epochs](large-clusters.md), which is why so little load takes 125 cores.

| fault | what happened |
|---|---|
| 40 nodes killed during 5 replaces, and started 5 s later | They were out of the roster after 1 s. Writes resumed after 14 s, and subscribers after 30 to 40 s. Freshness was not back under 2 s when the next fault came, 58 s after the kill. The goal is 10 s from their return |
| 4 machines cut off for 30 s | Their 80 nodes were out after 3.5 s, and the rest took writes after 13 s. A cut-off node failed a read with `57P03`. A write that it took 4 s into the partition got `40003`, and was not saved. Results were up to 56 s late, and within 2 s again 48 s after the return |

Rosters that interrupted the recovery caused much of that. They now wait for it, which has not been measured.

## 1,000 nodes

Commit `0ebd973e`, with 25 nodes on each of 40 machines, and three generators. The options were those of 800 nodes, with heaps of about 800 MB and `--epoch-millis 500`.

```sh
./dunlin bench --connect ... --generators ... --set full --rate 200000 --cards 2000000 --history 1000000 --batch 200ms --expect-faults --warm-up 20s --for 20s --seed 1000
```

The node that was inspected took writes 46 s after the start, and had its last roster at 62 s. The goal is 2 minutes. It took 20 rosters, as about 180 live nodes were voted out and came back.
Creating the 3,000 views took 60 s. On these cold JVMs 200,000 events/s were **not sustained**: revision p50 was 2,738 ms and p99 4,876 ms, and 2.3% were refused. The busiest node used 1.76 times the median CPU.
