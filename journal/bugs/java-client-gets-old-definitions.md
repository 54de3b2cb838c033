# A node that is cut off answers the Java client by its old catalog

**Found by** a developer (a model), from reading `DirectSession`.

**How it showed.** A node whose peers were stopped still described a table, refused a subscription for want of a grant, and refused a write for having a column too many. Each answer could have been overtaken by a drop, a revoke, a grant or an added column, and the client takes them as final. No row was given or saved, since those ask the shards.

**Cause.** The catalog was confirmed only when a name was missing from it.

**Fix.** A `describe` and the start of a subscription wait for a confirmed catalog. A write that is refused before it goes to the shards is answered only after one too, and with `57P03` if the catalog has changed, so that the client sends it again.

**Test.** `CutOffNodeTest`, whose three new cases failed without the fix.

**Cost.** A round trip to all owners for each of those. Calls that wait together share one. Not measured.

**Chosen against.** Waiting on the connection's own thread, as the lookup of a missing name did. Its heartbeats then stop, so a failover would break connections and put their writes in doubt.
