# Stalls among 300 nodes

## The questions

1. [300 nodes twice stood nearly still](a-writer-for-each-node-on-real-machines.md) for 10 to 20 s, with less CPU in use than usual. What did they wait for?
2. What makes the wait of 30 large nodes at 1.5 million events/s, now that epochs are paced by spare CPU?

**Why one machine cannot tell.** No run of 36, 81 or 120 nodes has shown such a stall, and 300 loaded nodes need 90 cores and 400 GB. One machine holds a third of the customer's rate.

**Smallest cluster.** The 15 machines of 8 cores on which it was seen, and one for the generator. Each machine logs its CPU, memory, page faults and TCP resends every second, and each node its collections.
