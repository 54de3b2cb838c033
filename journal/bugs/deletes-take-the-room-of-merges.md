# Deletes on a full disk take the room that merges need

**Found by** `FullDiskTest.deletesOfAllRowsBringWritesBack`, when an unrelated change moved its timing.

**How it showed.** One node was left with less room than any shard's merge needs. Deletes then failed for good.

**Cause.** There were two. The spare room did not count the deletes that were applied and not yet in a checkpoint. And a merge of only some of a pack's deltas wrote them again while the pack stayed.

**Fix.** A node reports its spare room less three times its recent changes, up to 6 MB: more of those are bounded by the room already. On a short disk, such a merge runs only within the spare room. The first alone makes that test pass, and the second alone does not.

**Cost.** Deletes at the reserve go in smaller rounds. Not measured.

**What no fix of this kind can reach.** A deleted row is stored once more until a merge meets both. After deleting x bytes of a shard of L, that merge writes L - x, and x of the free bytes are gone. So it fits only if L were free to begin with.
The reserve keeps that much. If another program takes it, a `DELETE` can only make things worse, and gets `53100`. A `TRUNCATE` is a delete of every row, since views must hear of each. `DROP` writes nothing, and goes on.
