# Failovers up to format 6

These figures stood in the manual until the redesigns of format 7, and are kept as they were written.

How long failures and planned changes hold up five nodes under the 3,000 queries, with 400 subscribers. The checked answers were right in every run.
**After a kill, writes are acknowledged again within a second, and results are fresh within 3 s, if the standbys are warm.** With cold standbys it takes 10 s or more. They were cold
with 200 million payments, and when faults followed each other at 60% of the sustained rate. A cold start misses its goal.

## Setup

The machines, settings and queries are those of [the performance figures](figures-of-format-6.md#machines-and-method), and the nodes had their code caches, but for one node in two of the runs. There were 10 million cards.
Faults came 65 to 80 s apart, as signals from a script. A killed or paused node came back after 15 s.

```sh
./dunlin bench --connect NODES --queries full.sql --history 20000000 --rate 120000 --ramp 20s --for 290s \
  --scenario faults --fault-times times.txt --seed 302
```

*Acknowledged* is the longest wait for an acknowledgment. *Fresh* is the time from the fault until the last write that took over 2 s is shown, and is 0 if none took so long. The benchmark has the details.
Times are in seconds.

## One node fails

The goals are for 60% of the sustained rate, which is 240,000 events/s. A kill is to be acknowledged in 1.5 and fresh in 3, a pause or a cut-off node in one second more, and nothing is to be refused.

| events/s | history | commit | event | acknowledged | fresh | inputs refused | |
|---|---|---|---|---|---|---|---|
| 120,000 | 20 million | `ff5dad37` | `kill -9` | 1.0 | 0 | 0 | met |
| | | | `SIGSTOP` | 1.6 | 2.8 | 0 | met |
| 180,000 | 5 million | `02412be5` | `kill -9` | 0.8 | 0 | 0 | met |
| | | `3215bb84` | cut off from the other nodes, with no code cache | 2.2 | 3.4 | 0 | met |
| 240,000 | 20 million | `59da387b`, with `73ae662d` | the first of five faults, a kill | 0.6 | 2.6 | 0 | met |
| | | | the worst of three kills | 13.3 | 28.1 | 2,400 | **missed** |
| | | | the worst of two pauses | 27.5 | 41.2 | 113,000 | **missed** |
| 240,000 | 5 million | `b68216ba` | the worst of three kills | 51.4 | 57.9 | 866,000 | **missed** |
| | | | the worst of two pauses | 26.9 | 38.4 | 262,000 | **missed** |

In the first run of five faults, the second came while the shards were still moving back after the first. Another 11.7 million inputs were refused after the nodes' returns.
In the other, on set G, 6.6 million were refused in all. That cluster never caught up after the fourth fault, so its last kill met a backlog of over 40.
A standby needs some tens of seconds of spare time to get warm, and four nodes at that rate have little.

A node that has replayed logs where the time went. This is after the first kill at 240,000 events/s, whose roster came 0.3 after the signal:

```text
caught up 3169 ms after roster 4, with a replay of 41 epochs: logs open at 68, handshake at 105, state open at 122, replayed at 1531, first new version at 1855
```

### Five kills on one machine

Five nodes with `--cores 2` and heaps of 3 GB shared ten cores with the generator, at `4162fb66`. They had 2.5 million cards, and took 60,000 events/s for 600 s. Such a cluster sustained 100,000 for 35 s.
Five kills came 58 to 74 apart, each once the roster was at rest. No acknowledgment took over 0.9, no result over 2.0, and nothing was refused.

At `3a4de760`, three kills and three pauses came in turns. Other tests shared the disk, which was 37% busy. The kills were acknowledged in 0.5 and fresh in 0, the pauses in 1.9 and 2.7, and nothing was refused.

```sh
./dunlin bench --set full --scenario faults --faults kill,pause --repeats 3 --rate 60000 --cards 2500000 --history 250000 \
  --ramp 15s --warm-up 10s --cores-per-node 2 --memory-per-node 3g --seed 5309
```

## With more data

One run at 120,000 events/s, with 188 million payments of history, at `59da387b` with `73ae662d`. The faults met 205 to 225 million.

| event | acknowledged | fresh | goal | |
|---|---|---|---|---|
| `kill -9` | 2.4 | 12.9 | as with little data | **missed** |
| `SIGSTOP` | 3.1 | 18.6 | as with little data | **missed** |

Only one replica in four was warm, most likely because the nodes' own shards had filled the memory for caches. A cold standby reads far more, and every version waits for it.

## A cold start

All nodes are killed, and started at once with empty page caches, while the load of 120,000 events/s goes on. The goal is 15.

| history | commit | all take writes | first new version | fresh | |
|---|---|---|---|---|---|
| 20 million | `ff5dad37` | 7 | 18 | 40 | **missed** |
| 188 million | `59da387b`, with `73ae662d` | 7 | 21 | 62 | **missed** |

The replay is slow, since code is not compiled yet and all caches are empty. The rest is the backlog, and writes are refused meanwhile.

## Planned changes

The goal is a p99 under 1, with nothing refused. The p99 is of the writes from an event until the next, and the worst if there were several. The history had 5 million payments.

| events/s | commit | event | p99 | inputs refused | |
|---|---|---|---|---|---|
| 180,000 | `02412be5` | a killed node returns | 0.4 | 0 | met |
| | | rolling restart of three nodes, 65 apart. Each ended 4 to 5 after its signal | 0.8 | 0 | met |
| | `59da387b` | a sixth node joins | 0.2 | 0 | met |
| | | a node is drained, in 35 | 0.4 | 0 | met |
| 240,000 | `291224ac` | rolling restart of all five, 60 apart | 14.0 | 0 | **missed** |

In that last run, the first three nodes ended 8 to 9 after their signals, and the p99 of each minute was 0.5 to 1.7. The other two took 44 and 51.
A restarted node takes about a minute to get its shards back, so each stop met standbys that were not warm yet.

Growth was measured with nodes of 2 cores, two on each of ten machines, at 60,000 events/s (`291224ac`). The rate that three such nodes sustain was not measured. The goals are a p99 under 2, and no node over 1.25 times the mean CPU.

| event | p99 | inputs refused | busiest node over the mean | |
|---|---|---|---|---|
| 3 nodes to 20, over the first 150 | 1.3 | 0 | 1.25 | met. An earlier run, whose answers were not checked, gave 1.9 and 1.5 while shards were still splitting |
| 15 nodes are drained at once, in 163 | 4.3 | 164,000 | 1.23 | p99 **missed** |

## Links, slow nodes and outages

| events/s | commit | event | measured | goal | |
|---|---|---|---|---|---|
| 240,000 | `66ef775b` | a node's connections are reset | p99 of 0.8, with no roster | p99 under 1 | met |
| | | a node is stopped for 40 ms of each 60 | Marked as slow, and fresh after 18. Until then the p99 was 9.1, with 499,000 inputs refused. After 30 it was 0.4 | p99 under 2 within 30 | met |
| | | a majority is paused for 30 | The backlog was saved at 426,000 events/s. Fresh 39 after the end | 90% of the sustained rate, from the first second | met on average. Single seconds were not measured |
| 180,000 | `59da387b` | each sync of a node takes 400 ms longer | Fresh after 5, with 1,800 inputs refused. After 30 the p99 was 0.2 | p99 under 2 within 30 | met |

The run at 240,000 had no code caches. The earlier release has [figures for power losses](figures-before-the-state-tree.md#failover-figures), under three queries.

## Overload

This figure is of the earlier release, and was not taken again. Nine nodes of 2 cores sustained 2.2 million replaced rows a second, and `dunlin overload --connect NODES --for 120s` offered them 6.6 million.
In each 20 s they saved 110% to 133% of the sustained rate, and showed it within 1.8 s at p99. Memory was flat after the first minute.
