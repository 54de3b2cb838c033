# Kept changes keep a full disk full

**Found by** an independent tester (a model) of the operator's tools, in two cases.

**How it showed.** A followed table of 500 rows was updated until `53100`, and dropped. No room came back. And a `TRUNCATE` at the reserve stopped half way if the table had lately had a subscriber, after which every delete was refused.

**Cause.** Changes were kept for an hour whatever became of their relation or of the disk. A deleted row is kept whole among them, so its delete freed nothing.

**Fix.** Ten seconds after a followed relation has gone, the changes go that no other relation's subscriber could ask for. If a disk is still at its reserve then, or ten seconds after a delete or an expiry at the reserve, all changes up to there go.
Barriers tell every owner of such a delete. A shard whose changes take under a 64th of the reserve keeps them.

| option | outcome |
|---|---|
| A store for each relation, which dies with it | Not built. A `DROP` would then spare all other changes, but each checkpoint would have a run for each of thousands of followed views. It would not help a delete |
| Let changes go whenever a disk is at its reserve | Not built. Loading a cluster until it refuses would end every resume |
| Let them go once there is no room for deletes | Built first. Plain loading got there too, with no delete |
| The same, only while a delete waits | Built second. Small deletes never waited, and left an empty table on a disk that was as full as before |

Another independent tester (a model) dropped a followed table on roomy disks, and lost other tables' changes when loading reached the reserve much later. A remedy is now weighed once, when its ten seconds are over.

**Tests.** `KeptChangesTest`. Its first case also holds that a full disk alone loses no change.

**Cost.** After such a `DROP` or delete, `AFTER` an earlier version may get `72000`, for any relation. No fix can spare all of them: the deleted rows either leave the disk or do not.
The tester's `TRUNCATE` took 77 s. One more bit in the barrier.

## Letting only what must go

This was looked at again for the known issue `full_disk_ends_resumes`, and nothing was built.

| option | why not |
|---|---|
| Keep the changes if their going would not lift the disk over its reserve | A large delete goes in rounds, and needs each round's room long before that. It would stop half way again |
| Keep them after a small delete | A small delete is the only way to get the room back from a disk that updates have filled with changes |
| Let the oldest go in steps, until there is room | Each step shows its gain only after a cut and a merge, and deletes are refused after 20 s with no gain. The oldest versions would be lost all the same |
