# The last runs on real machines

## The questions for 30 large nodes

1. What is the p99 at 1.5 million events/s on 120 cores, with checked answers: steady, under `hot-root`, and with a join or a drain every minute?
2. Do 1,000 nodes start in two minutes, now that [their informants](eight-hundred-nodes.md#informants-that-shared-a-machine) are spread?

**Why one machine cannot tell.** It holds two thirds of that rate at most, and 1,000 processes need more than its memory.

**Smallest cluster.** 15 machines of 8 cores for the nodes. Five more run the generators, since fewer could not check 300 million inputs.
