# 800 and 1,000 nodes on 120 cores

## The questions

1. Do 1,000 nodes start within 2 minutes, with none voted out, now that [a start has a grace](a-thousand-starts.md)?
2. Do 800 give right answers through a restart of 5% while queries change, and what breaks first at that size?
3. Do 30 large nodes keep a p99 of 1 s at 1.5 million events/s under `hot-root`, and while a node joins or drains every minute?

**Why one machine cannot tell.** 800 idle processes need more than its 125 GB, and it holds a third of that rate.

**Smallest cluster.** 15 machines of 8 cores and 32 GB hold 1,000 small heaps, and one more runs the generator. They lack the CPU for 800 nodes' true load, so the second run has a lighter one.
