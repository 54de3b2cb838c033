# A grid or a full mesh

## The problem

A root applies an epoch only when it has heard about every shard, so each exchange needs a message on every link, even an
empty one. In a full mesh of n nodes, each node sends n - 1 messages for each exchange. In a grid it talks only to its row
and its column, about 2√n nodes, and relays fold what passes through them. The price is a second hop, and up to twice
the bytes. Dunlin should reach 800 nodes, so the question was which cost is the larger there.

## Before there was an engine

Two throwaway programs gave the first numbers. Neither is in the repository.

**The floor of an epoch.** The first only passed messages: three exchanges an epoch, one after another, with no queries
and no disk. Its 800 nodes were threads, four on each of 200 virtual machines of two cores, on a tunnelled network with
a round trip near 2 ms. A node sent 40 kB in each hop, which makes the grid's traffic double the mesh's.

| shape | links of a node | epochs timed | p50 | p99 | max |
|---|---|---|---|---|---|
| grid of 25 by 32 | 55 | 120 | 89 ms | 132 ms | 185 ms |
| full mesh | 799 | 20 | 1,113 ms | | 1,983 ms |

Each shape ran once, was timed on one of the machines, and had its first fifth left out. Twenty epochs are too few for
a p99. Supposing that the cores were the limit, both rows work out to about 0.25 ms of CPU to send and receive a message.
So the number of messages seems to set the time, and not their size. An ordinary network may well cost less for each.

**What the trees carry.** The second counted, and timed nothing. It took one epoch of 100 ms, with 150,000 Tollgate events,
and the 2,190 aggregates that need no join. Those have 1,314 different filters but just 22 different grouping keys, and
an event matches 252 of them.

| nodes | items leaving the leaves for each event, with a tree for each query | with shared trees |
|---|---|---|
| 16 | 146 | 2.4 |
| 64 | 165 | 2.8 |
| 800 | 198 | 3.9 |

It assumed that every aggregate folds, which is too kind to `min` and `max`. It also showed what relays do for a hot key:
on 800 nodes, a merchant's 506,000 events a second come to 17,500 at each of 29 relays. The engine as built sends more
than this model, about 26 rows an event for all 3,000 queries ([shared-plan.md](shared-plan.md)).

## On the real engine, with 64 nodes

These are short, small runs, one of each, at commit `88b848f`, on the 32-core machine of
[performance.md](../docs/performance.md). The answers were right in both.

```sh
./dunlin bench --set core --nodes 64 --rate 50000 --for 20s --warm-up 20s --cards 500000 --history 500000 --grid-width 8
```

| `--grid-width` | tree links of a node | revision freshness p50, p99, p99.9 (ms) | acknowledgment p99 (ms) | events per CPU-second | cores busy |
|---|---|---|---|---|---|
| 8, two hops | 14 | 137, 279, 330 | 168 | 1,711 | 29.2 |
| 64, a full mesh | 63 | 132, 233, 263 | 142 | 1,759 | 28.4 |

The grid did not win. The medians and the CPU are within 4%, and the mesh has the better tail. One run each can't tell
that from noise: the lag was still falling in both, by 108 ms over the grid's run and 44 ms over the mesh's.

Both nearly filled the machine at this low rate, since the default lets an epoch close after 20 ms and they ran as fast
as they could. So the CPU figures say little, and freshness is the comparison. With `--epoch-millis 100`, the grid
carried 700,000 events/s on 20 cores. The mesh was not run that way.

## The choice

The grid, with its width as a setting. Up to that width, 32 by default, it is a full mesh, so a small cluster pays for
no second hop. On 64 nodes over loopback it shows no gain. The case for it is the twelvefold gap at 800 nodes, which
comes from the model alone. [Large clusters](large-clusters.md) has the grid on 800 nodes.
