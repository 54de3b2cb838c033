# Where the time goes on 800 nodes

## The question

A revision takes 711 ms at the median on 800 nodes, and a node uses 0.15 cores. Which steps of an epoch take that time? Within a step, is it the typical machine or the last one? And is the last one always the same, so that avoiding it would do, or a different one each time, so that only racing replicas help?

**Why one machine cannot tell.** 100 nodes already fill 32 cores, so a run there measures the wait for a core. The noise of separate machines is the subject.

**Smallest cluster.** [Forty machines did not hold the load](eight-hundred-nodes.md#the-true-load-on-40-machines), so it takes 80 of 8 cores, and five for the generators.
