# Samples of long keys filled the heap

**Found by** an independent tester (a model) of the core, with a heap dump.

**How it showed.** On heaps of 256 MB, a view grouped by a text of 1 MB, and one row was updated again and again. From about update 340 all writes got `53200`, even after the view and the table were dropped.

**Cause.** For `dunlin.hot_keys`, `KeySamples` kept up to 256 whole keys for each route and shard, each its own copy. No budget counts them, and a `DROP` does not free them.

**Fix.** A sample keeps at most 200 characters of a cell. Of a longer text, array, document or `BYTEA` it keeps the start and a hash, and of a huge number only the hash. The key's point on the ring still comes from the whole key.
The samples of a dropped view still stay until the next new route or read of the hot keys, but are now small.

**Test.** `HotKeyListingTest.onlyTheStartOfALongKeyIsKept`. It failed without the fix. The tester's script passes with it.

**Cost.** `dunlin.hot_keys` does not show such a key whole. A long cell is hashed once more when it is sampled.
