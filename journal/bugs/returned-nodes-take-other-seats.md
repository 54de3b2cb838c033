# Returned nodes took other seats, and running spares were moved

**Found by** the logs of 120 real nodes, after six had been killed and started again.

**How it showed.** As they returned, other nodes dropped the spares that they were running, and started another shard from its standby. The returned nodes kept shards that were not their homes, so the next promotion of any of them began a routing term.

**Cause.** A substitute that had finished its copy kept two shards. Balancing took the first of those in ring order from it, which could be its own, and gave that to whichever node kept none.

**Fix.** A node that keeps nothing first replaces a substitute at its home, and no replica leaves its home to even out loads. A new routing term keeps the homes of absent nodes.

**Test.** `ReturnsTest`, with 800 members of which 40 return in any order.
