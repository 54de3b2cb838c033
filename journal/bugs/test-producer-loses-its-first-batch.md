# A test's source had 5,117 of 6,000 rows

**How it showed.** Once, in `GrowthTest.growthBeforeTheSourceWasCreatedIsNoticed`.

**Cause, inferred.** The records never reached Kafka. The test ignored the results of its sends. 883 such records are one batch of 16 kB, and the test took 120 s longer than its own wait, which is a producer's time-out for a delivery.
An idempotent producer cannot deliver a first batch that a new partition has refused, once that has taken the second. No log was kept, so a loss in Dunlin is not strictly ruled out.

**Fix.** The rig waits until every partition of a new topic has its leader. The test now also checks how many records Kafka took, so a repeat will tell the two apart.
