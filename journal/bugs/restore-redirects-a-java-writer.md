# After a restore, a Java client's rows go to another table

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A client wrote to `payments`, which was created after a backup. The backup was put back, and `refunds` created. The client's next upsert was acknowledged, and overwrote a row of `refunds`.

**Cause.** A write names its table by a number, and a cluster that has gone back gives those numbers out again. So does one that loses its last epochs to `salvage`.

**Fix.** Versions are never given out again, so a description also has the version at which its relation began. Writes and new subscriptions send it back, and get `42P01` if it is not that relation's. A view may have forgotten its first query version. It then checks only that the version is of this history.

**A gap.** The same tester added a column after the backup, and another after the restore, which then got the first one's values. So a table's *stamp* is a hash of that version, its name and its added columns. One from before a column was added still fits.

**Test.** `RestoredClientTest`, which was seen to fail with the check taken out, and with the columns left out of the stamp. The tester's script passes. A `salvage` was not tried.

**Cost.** Up to 10 bytes a write, and one more component in `RelationInfo`. Clients of earlier releases send no stamp, and stay unguarded.

**Chosen against.** Skipping numbers at each cold start, which would guard those too. A cluster cannot know how many a lost history has used, and they have only 31 bits.

## Clients with no stamp

**Found by** an independent tester (a model) of the admitted gaps, with the client of `89464723`.

**Fix.** Such a client sends back whatever id it was told. It is now told an alias: a 31-bit hash of the cluster, the table's number and its first version. A plain number with no stamp, which only an earlier release can have told it, is taken only for a table from before versions first skipped.

**Chosen against.** Refusing all such writes once a cluster has gone back. A cluster cannot tell that from a cold start, so every upgrade would have shut those clients out. Hashing the columns too would give one table two ids, and the old client orders its writes by id. So a column that was added in a lost history stayed unguarded for it, and its values went into a newer column.

**From format 9 on** such a client is refused with `0A000`, at its first `describe` or write, and `TableAliases` is gone. `RestoredClientTest` has the refusal. It was also the only client that could not read a change's cause, so that is now always sent.

**Test.** `RestoredClientTest`, whose write with no stamp was saved without the fix.

**Cost.** An old client that stays up across the upgrade gets `42P01` for a table that was created after a cold start of `8a6c6b5f` or `5074c773`, until it calls `table` again. A node hashes every table when such a connection turns to another one.
