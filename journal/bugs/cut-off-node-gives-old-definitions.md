# A node that is cut off gives old definitions as current, and rows after a revoke

**Found by** two independent testers (models), one who checked the promises and one of the core.

**How it showed.** System tables, `EXPLAIN`, a plain view of no table and errors of binding were all old, with no sign of it. A cursor went on after a `REVOKE`, and so did `latest` lookups of the node's own shards.

**Cause.** None of these asks another node, and only three kinds of error were confirmed.

**Fix.** Each first has the catalog confirmed by every shard's owner: system tables but for nodes and shards, statements that name a relation and ask no shard, subscriptions, any error of binding that used the catalog, and a `POST` with bad rows. So does each `FETCH` and each `latest` or stale read, except by `admin`, whom no revoke can reach.

**Tests.** `CutOffNodeTest`.

**Cost.** A round trip to all owners for each of those. That makes `latest` lookups by users other than `admin` dearer, the more so in a large cluster. Not measured.

**Not tried.** A lease, by which a revoke waits until every node that was voted out must know it. That would make those lookups cheap again, and rests on clocks.
