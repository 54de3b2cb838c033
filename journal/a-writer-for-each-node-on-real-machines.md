# A writer for each node, on real machines

## The questions

1. With a core for each node, and a writer for each at 1,875 events/s, what do 120 nodes cost and how fresh are they, now that writes travel on a route? What does a restart of 5% cost?
2. Does a collector without pauses cut their p99 by the 200 to 300 ms of the model?
3. What changes at 300 nodes, with a core for every two or three, and three hops?

**Why one machine cannot tell.** On 32 cores, 36 such nodes used 0.36 cores each, so about 85 fill the machine, and a larger run measures the wait for a core.
The collector's effect comes from each hop waiting for whichever of many nodes is collecting, which a lack of cores hides.

**Smallest cluster.** 15 machines of 8 cores for the nodes, as in the run of `8a6c6b5f` that this is compared with, and one for the generator.
