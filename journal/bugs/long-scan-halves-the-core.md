# A long scan takes half of a small node's core

**How it showed.** On nodes of one core with 142 million payments a shard, a query that computed an MD5 for each payment made results 77 s late, and most payments were refused.

**Cause.** The scan's thread has the workers' priority. It took 52% of the CPU time, and the worker, which often waits for the disk, got 22%.

**Fix.** A scan that has run for a while goes on only in [spare time](../spare-time.md). The first fix made it wait while its shard was two epochs late.

**Test.** `BackgroundTest`.
