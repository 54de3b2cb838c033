# A transaction saves what it made from a revision that is deleted

**Found by** an independent tester (a model). The manual had admitted it.

**How it showed.** A transaction inserted an order at a revision below its tombstone, and a shipment from that order. Only the shipment was saved.

**Cause.** A transaction read the saved rows of its keys, but not their tombstones. At the commit the row lost in silence.

**Fix.** It asks the shards for the tombstones of the keys that have no row. A row of a commit that loses all the same has met a newer tombstone, and gives `40001`.

**Test.** `CommitTest.nothingIsMadeFromARevisionThatLosesToATombstone`.

**Cost.** One more round trip for a transaction's write of new keys into a table with a revision column. Not measured.
