# Fewer owners, and the collector, on real machines

## The questions

1. Is a cluster of 120 or 300 nodes cheaper and fresher with a shard on every third node (`--nodes-per-shard 3`), and what does a restart of 5% then cost?
2. Does ZGC's [better p99](a-writer-for-each-node-on-real-machines.md) hold with kills, and with either design?

**Why one machine cannot tell.** About 85 loaded nodes fill it, and both effects come from waiting for the slowest of many nodes that have CPU to spare.

**Smallest cluster.** 15 machines of 8 cores, as in the runs that these are compared with, and one for the generator.
