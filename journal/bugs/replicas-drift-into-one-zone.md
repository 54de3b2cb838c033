# All replicas of a shard drift into one zone

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a rolling restart of nine nodes in three zones, a shard had all its replicas in one zone, and the loss of that zone stopped the cluster.

**Cause.** A stand-in was chosen by load before zone, and balancing looked only at machines.

**Fix.** A zone may have as many of a shard's replicas as its share of the members needs, rounded up. More is mended like a shared machine. Loads can always be even within those limits.

**Test.** `PlacementTest.replicasGoBackToThreeZonesAfterRestartsAndGrowth`.

**Cost.** While a node is down, its zone's other nodes take all its replicas. A cluster that has drifted copies some after the upgrade.
