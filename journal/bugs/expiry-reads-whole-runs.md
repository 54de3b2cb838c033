# Each step of expiry reads whole runs

**How it showed.** With 121 million payments on a shard, setting a retention got nearly all payments refused. In a smaller model with the same 6 B of cache for a payment, so did steady expiry: each step of 4,300 rows read up to 1 GB.

**Cause.** The rows that expire next were cached for each run, decoded, at 277 B a row. They had to fit beside the key filters, and if they did not, every step read the run again. A run from before the retention had no bounds, and was never cached.

**Fix.** They are kept encoded, for each store, in a part of the cache that is theirs. Helper threads read them ahead, and a shard proposes no step until it has them. They also read ahead for a step that is a few times larger than a pass.
[The design](../true-size.md#expiry) has the options.

**Test.** `StoreHorizonTest.noStepOfTheHorizonReadsALongRunWhateverItsBoundsAndMerges` and `LargeHistoryTest.noStepOfALateRetentionReadsTheHistoryOnAWorker`.
