# The last runs on real machines

## The questions for 30 large nodes

1. What is the p99 at 1.5 million events/s on 120 cores, with checked answers: steady, under `hot-root`, and with a join or a drain every minute?
2. Do 1,000 nodes start in two minutes, now that [their informants](eight-hundred-nodes.md#informants-that-shared-a-machine) are spread?

**Why one machine cannot tell.** It holds two thirds of that rate at most, and 1,000 processes need more than its memory.

**Smallest cluster.** 15 machines of 8 cores for the nodes. Five more run the generators, since fewer could not check 300 million inputs.

## What they showed

Each is one run of `4aaf78eb`, in this order on the same nodes, with queries of seed 72301, heaps of 9 GB, TLS, and `--rate 1500000 --batch 20ms --history 0`.
Nothing was refused, and all answers were right, with 2.1 to 3.1 million rows compared.

| run | seed | seconds | revision p50, p99, ms | acknowledgment p50 | sustained |
|---|---|---|---|---|---|
| `steady` | 72302 | 120 | 376, 1,149 | 110 | no: the lag grew by 318 ms |
| `hot-root` | 72303 | 120 | 316, 1,036 | 104 | no: the lag grew by 298 ms |
| a join, a drain and a join, a minute apart | 72304 | 185 | 363, 1,208 | 96 | yes |

So the goals of 400 ms and 1 s are missed. A hot root, joins and a drain add little. The joiners took writes 23 and 40 s after their launch, the drain took 18 s, and the 120 shards stayed 120.

**The slowest machine sets the pace.** In the steady run the nodes used 50 of the 120 cores. One machine's two nodes had about half of all the longest steps' time, nearly all as `workers`.
Its host took 19% of its CPU, the tunnelled network took another core, and the same work cost it 1.5 times the CPU time of the best machine. Later another machine took that role.

| way | verdict |
|---|---|
| Let such a node stand aside, as in clusters with guests | Argued. Its shards would be fifth shards on nodes of four cores |
| Count `workers` towards starvation, among guests | Argued. The blame for a hot shard would follow it from owner to owner, and mark each |
| Size each node's share of the keys by its speed | Not built. It needs shards that merge |

**1,005 founders took writes after 194 s, and three were voted out.** The informants' machine was no longer busy, but the whole was no quicker than before.
The launch took about 45 s, the first founder's questions 35, the first vote 65, and the false alarms most of the rest. The first machine was mostly idle during that vote. We did not keep the other logs, so its cause is not known.

## The questions for 800 nodes

1. What is the p99 of a checked run? The one so far had a stalled machine.
2. Are the answers right when 5% are killed while queries change? That run was unchecked, and had no changes.

**Why fewer machines cannot tell.** [Forty did not hold the load](eight-hundred-nodes.md#the-true-load-on-40-machines). So it takes 80, and five for the generators.

## What the 800 showed

Two runs of `fa16f939` on the same nodes, with queries of seed 72311, and `--rate 1500000 --writers 800 --batch 50ms --history 0`. The nodes of the machine that we timed took writes 53 s after their launch, and nobody was voted out.
So the first vote took 4 s here, against 65 among 1,005 on a fifth of the cores.

| | `steady` | `churn`, with kills |
|---|---|---|
| options | `--ramp 140s --warm-up 15s --for 120s --seed 72312` | `--change-every 5s --ramp 16s --warm-up 10s --for 140s --seed 72313` |
| views made, snapshots taken | 38 s, 4.4 s | 21 s, 2.6 s |
| revision p50, p99, max, ms | 711, 2,136, 4,184 | 542, 3,562, 23,248 |
| acknowledgment p50, ms | 467 | 355 |
| refused | nothing | 0.035% |
| cores for a node | 0.15 | not known |
| answers | right, 3.2 million rows | right, 2.3 million rows |

**Neither was sustained,** as both missed the p99 of 2 s. The steady run's warm-up also had a lag of 10 s, which we did not trace. In each run one starved machine stood aside, so 790 nodes took input for most of it.

In the second run 40 nodes were killed during a replace, and started 5 s later. Just those were voted out, within 1.7 s, and all were up 16 s after the kill. The report gives results up to 5.5 s late in that outage, and within 2 s again 35 s after the return.
One write waited 23 s for its acknowledgment, for a cause that we did not find. It had 17 views added, 4 replaced and 8 dropped. A new view was live after 10 s at p50.

**Not run:** `hot-root` and `storm` at this size, and any retention on more than one machine. The cluster was also kept for eight minutes after it was needed, by our delay.
