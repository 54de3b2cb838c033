# `AFTER` a recent read falls behind on a large relation

**Found by** an independent tester (a model) of the whole system. It was a regression of the fix in [after-merges-versions](after-merges-versions.md).

**How it showed.** A table of 500,000 rows had had no subscriber. One that began after a read of 2 s before got some versions, and then `72000`.

**Cause.** With no kept changes, shards compare each version with the next, which takes two scans. That was slower than versions aged out of the 5 s for which they can be read.

**Fix.** A comparison keeps its version readable for about 10 s more, so the next one finds it. A shard that is short of memory lets go, as it does for a long read, and the subscriber then gets `72000`.

**Not built.** Taking each epoch's rows straight from the memtables would need no scan for a table. For a view it would need to know every store and waiting input that can change a row, and a miss would be silent.

**Test.** `FirstSubscriberTest`.

**Cost.** Recent rows stay in memory for the catch-up and 10 s more. The scans are as before.
