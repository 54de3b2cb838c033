# New names of writes are refused as too old

**Found by** an independent tester (a model) who tried the known issues, and another of the write path.

**How it showed.** After many requests with UUID keys were forgotten, every new key got `410`. After many dated producers were, writes with no name got `72000`.

**Cause.** Producers that did not fit in memory gave way to a floor of sequences or of dates. A UUID has sequence 0. A node's date is rounded down, and so lay under the users' exact ones.

**Fix.** They go to a store on disk. Only dates that are over 16,384 versions old give way to a floor. A floor that format 5 has raised stays.

**Test.** `ProducersTest.noWriteIsTakenForNewTwiceAndNewProducersAlwaysWork`, which used to assert the refusal.

**Cost.** A new kind of store and of record. Such a producer takes about 16 bytes of disk for ever on each shard that it wrote to, and each piece takes one more lookup there. Not measured.
