# A long scan takes half of a small node's core

**How it showed.** On nodes of one core with 142 million payments a shard, a query that computed an MD5 for each payment made results 77 s late, and most payments were refused.

**Cause.** The scan's thread has the workers' priority. It took 52% of the CPU time, and the worker, which often waits for the disk, got 22%.

**Fix.** A scan that has run for a while waits while its shard has work left on two ended epochs. It still gets one turn for every eight epochs, so it ends under any load.

A lower priority would be simpler. But the threads also run short queries, and an unprivileged thread cannot get its priority back, nor start one that has it.

**Test.** `LongReadsTest`.
