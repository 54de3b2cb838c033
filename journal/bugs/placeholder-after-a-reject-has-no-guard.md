# A second placeholder of a wave had no guard

Found by a developer (a model), by reading.

**How it showed.** It has not shown on real nodes. If the first of two updates of a key failed a `CHECK`, and another writer changed the large value in that moment, the second put the old value back.

**Cause.** Only a key's first record of a wave had a guard, and it went with the rejected record.

**Fix.** Each placeholder whose value is the one that was read has a guard.

**Test.** `WavesTest.eachPlaceholderGuardsTheValueThatWasRead`, which failed without the fix.

**Cost and what else was tried.** Some more comparisons on the shard, not measured.
