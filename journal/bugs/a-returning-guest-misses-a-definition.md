# A returning guest misses a definition

**Found by** an independent tester (a model) of guests and membership.

**How it showed.** A guest was paused in a checkpoint's epoch, which logged `CREATE TABLE refunds`. Its later host restarted from that checkpoint. The guest never learned of `refunds`, so it gave the next table that number: its confirmed `INSERT INTO payments` landed in `refunds`. A revoke or a view's switch could be missed in the same way.

**Cause.** `CatalogHistory` kept each epoch's control records in two maps. A history that was loaded on another thread handed over only one of them, and the host read the other, so it told the guest that the barrier was empty.

**Fix.** There is one map. A host sends the settled form of a barrier, which checkpoints keep and which settles to itself.

Nothing had compared two nodes' catalogs, so any other cause would have been as silent. Each epoch's rules now have a digest, of the control records since the last catalog snapshot and of the numbers that those gave out.
Owners put theirs in every barrier, and one stops unless its own has the most votes. A guest compares with its host after each barrier, and before it hands over an epoch's writes. The next start loads the catalog from a checkpoint.

**Not built.** Catching up with no restart: shards, subscribers and prepared statements all hold numbers from the wrong catalog. A checksum of the whole catalog snapshot: that would encode every plan at each step of a build.

**Test.** `GuestsTest` plays the tester's story in the simulator, and `CatalogHistoryTest` has the cause and the digest. Every simulated run now also checks that the digests agree.

**Cost.** One more row in each barrier, and a pass over the relations and subscriptions in each epoch with control records. It was not timed. If owners split evenly, all of them stop.
