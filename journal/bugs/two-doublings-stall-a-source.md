# Two doublings of a topic stalled a source that was behind

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A topic grew from 2 to 4 to 8 partitions while its records were unread. The source said that keys had moved.

**Cause.** `KeyPlacement` tried only the present count and the one before.

**Fix.** It tries each chain of counts that divide each other, down to the first partition that has not begun to be read. Those partitions are read in rising order, which is each key's order.

**Test.** `GrowthTest.aSourceThatIsBehindGoesOnAfterTwoDoublings`, `KeyPlacementTest`.

**Cost.** The scan hashes a key once for each chain. A power of two has one.
