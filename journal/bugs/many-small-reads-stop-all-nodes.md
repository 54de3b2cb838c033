# Many small reads stop all nodes

**Found by** an independent tester (a model) who tried the leads in the journal and the manual.

**How it showed.** 120 clients each read 5 MB of one table at once. All three nodes of 256 MB ran out of heap, also those with no client.

**Cause.** So that small queries are answered while large ones fill the memory, each could hold 1 MiB on each shard past the node's limit. Nothing bounded how many did.

**Fix.** Small queries together may pass the limit by a quarter of it, and the next gets `53200`. Only what is as small as a lookup always passes, and the limit on connections bounds those.

**Not built.** Having scans wait while the memory is full. A few slow queries would then hold up every short scan for as long as they run.

**Test.** `MemoryAccountsTest`.

**Cost.** In such a burst, a scan of a few hundred kB may be refused too. With 240 such clients on 256 MB, 8 reads were answered and 1,981 refused.
