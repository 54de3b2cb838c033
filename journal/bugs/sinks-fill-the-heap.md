# Many sinks, or one with many keys, stopped their node

Found by an independent tester (a model) of the connectors, as two bugs.

**How it showed.** 240 sinks of one small table ran nodes of 768 MB out of heap. So did a second snapshot of 2,000,000 long keys, again after each restart.

**Cause.** Each producer kept 128 KiB for each partition, and the topic's keys were held outside any budget.

**Fix.** `SinkBudget`. The size of a batch follows the number of all sinks' partitions, and many sinks write in turns. Keys beyond a sixth of the heap stall the sink, with the reason.

**Test.** `SmallNodeTest`.

**Cost and what else was tried.** Smaller batches and a flush for each turn, when there are many sinks. A sink with that many keys needs a larger heap or a new topic.
