# Repeated writes could fill a worker

**Found by** a profile of 800 real nodes that had fallen behind. Looking up repeats took a fifth of the workers' time.

**Cause.** Each repeated piece read all recent writes of its producer, twice. After a stall every client repeats its writes, and among 266 shards each write has about 80 pieces. So a stall made more work than the load itself.

**Fix.** The repeats of an epoch share one lookup, whose answers are kept for the pieces.

**Test.** `PlainOutcomesTest.manyRepeatsShareTheirLookups`. A repeat allocates 5 KB, and allocated 68.
