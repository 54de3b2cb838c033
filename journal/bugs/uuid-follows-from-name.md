# A named write's `gen_random_uuid()` key follows from its name

**Found by** a tester (a model) who went through the docs' admitted gaps.

**How it showed.** Two clusters made the same key for the same `write_id`, so whoever knew a name could work out a key that was meant to be secret.

**Cause.** A repeat must bring the same keys to the same shards, so they were a hash of the name.

**Fix.** A write's registration, which comes before any row, now holds 16 random bytes. Keys are a hash of the first try's bytes. A registration of format 5 has none, so its repeat makes the keys as it did then.

**Rejected.** One secret for the cluster: a repeat from before the upgrade would have got other keys, and counted twice.

**Test.** `RequestsTest.anInsertReturnsItsRowsInOrderWithKeysThatItsNameDoesNotTell`.

**Cost.** 17 more bytes for each name.
