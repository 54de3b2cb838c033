# Fewer owners, and the collector, on real machines

## The questions

1. Is a cluster of 120 or 300 nodes cheaper and fresher with a shard on every third node (`--nodes-per-shard 3`), and what does a restart of 5% then cost?
2. Does ZGC's [better p99](a-writer-for-each-node-on-real-machines.md) hold with kills, and with either design?

**Why one machine cannot tell.** About 85 loaded nodes fill it, and both effects come from waiting for the slowest of many nodes that have CPU to spare.

**Smallest cluster.** 15 machines of 8 cores, as in the runs that these are compared with, and one for the generator.

## The runs

Each is one run of `d37dd663`, in this order, on the same machines, with 3,000 views of seed 81401 and 2 million cards. **The hosts were busy:** they took up to 35% of a machine's CPU in these runs, so the waits are rough.
Six nodes were killed and started 5 s later, about two minutes after the full rate began. "Before" is the median of the stretches of 10 s before that, to the last subscriber.

```sh
dunlin bench --rate 225000 --writers 120 --batch 20ms --history 0 --ramp 80s --warm-up 30s --for 120s --seed 81406 --expect-faults
```

| 120 nodes | 40 shards, G1 | 120 shards, G1 | 120 shards, ZGC |
|---|---|---|---|
| cores for a node, over all machines | **0.20** | 0.37 | 0.35 |
| before: p50, p99 (ms) | 210, 420 | 250, 490 | 370, 750 |
| the latest result after the kill | 3.9 s | 3.6 s | about 3.5 s, and 2.9 s again later |
| revision p50, p99 over the whole run (ms) | 187, 1,969 | 251, 1,816 | no report |
| acknowledgment p50 | 142 ms | 168 ms | about 230 ms |
| 3,000 views made | 17 s | 27 s | 25 s |
| answers | right | not checked: our script stopped the cluster first | not checked |

A fourth run, of 40 shards with ZGC, was lost to a race in that script.

**300 nodes with 100 shards** used 0.16 cores each at their full load, but were not sustained. Results were 0.7 to 3.4 s late until a host took 60% of one machine's CPU, and then fell over a minute behind.
After 14 kills the nodes finished versions again, while the benchmark's slowest subscriber stayed where it was until the cluster was stopped, about a minute later. Its generator was by then 66 s late in sending, perhaps for lack of heap. So the cause of that is not known.

## What they say

1. **Fewer owners nearly halve the CPU,** and results are no later. That is now the default for many small nodes.
2. **ZGC's gain did not repeat.** Its run had the busier hosts, and no huge pages, which it needs in shared memory. G1 stays.
3. Each kill made the Java client count 13 to 18 refusals. In a small run those were its own calls to a killed node, which it had never tried and so took for healthy. A client that prefers its first node now keeps two others connected, and turns only to one that has answered.
