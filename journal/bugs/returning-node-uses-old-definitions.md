# A node that returns, or is slow, runs new writes under its old catalog

**Found by** two independent testers (models), one who checked the promises and one of the core under faults.

**How it showed.** After a pause, a node wiped a column that had been added meanwhile, saved rows of a replaced view, ignored a revoke, and left new columns out of copies and subscriptions. A node that was only marked as slow did the same.

**Cause.** A definition waits only for the nodes that own shards. One that owned none kept its catalog, bound writes by it, and sent them once it had a shard again.

**Fix.** A node that loses all its shards gives up its catalog, and its tenure ends. So it binds nothing until it has caught up, and refuses each write that may have been bound before. A statement's binding is checked again after its first read.

**Tests.** `OldCatalogTest.aSlowNodeGivesUpItsCatalogAndWhatWasBoundByIt`.

**Cost.** Connections to a node that was slow must be made again before they can write.

**Chosen against.** Dropping the catalog at every failover, and waiting for it. A node that keeps a shard misses no definition, so that would only have made statements wait.

**Left.** A node would not notice if it skipped every roster in which it had no shard. No way to bring that about is known.
