# A Debezium delete took the wrong row, or none

Found by an independent tester (a model) of the connectors.

**How it showed.** Under a deferrable key, `UPDATE t SET id = id + 1` left one of three rows. Under `REPLICA IDENTITY USING INDEX`, a delete whose index values were defaults or zeros took row 0, or no row. Neither had a reject.

**Cause.** A deferrable key lets a transaction create the new row 2 before it deletes the old one, and the delete was applied by key. Under an index's identity PostgreSQL does not send the key, and such an event has the same bytes as a true delete of key 0.

**Fix.** `DeferredKeys` knows the keys that the open transaction has created. A delete of one is compared with the stored row, and is a reject if it differs, so the newer row stays. A delete of a key that is all fillers is a reject if it finds no row. The example has Debezium set `REPLICA IDENTITY FULL`, which is the only way to get the key.

**Test.** `RealDebeziumTest`, with the tables `deferred` and `by_index`.

**Cost and what else was tried.** A read of the stored row for such deletes, and more WAL in the database. Comparing every delete was weighed and dropped: after `ADD COLUMN ... DEFAULT` in the database, stored rows differ from it, and their deletes would be rejects. Rejecting each create that finds a row was dropped too, since every resend of Connect would give rejects, and every create would need a read.

The first version caused a worse bug, which an independent tester (a model) of this fix found. With `FULL` in the example, each delete of a key with a 0 in it was compared, and rejected if the table had an added column or followed only columns that were 0. So were changes of key in large transactions. Now fillers, added columns and stored NULLs tell nothing, and a delete with nothing to tell by holds, unless all of its key is fillers. `DebeziumTest.aDeleteOfAKeyWithAZeroHoldsThoughTheOldRowTellsLittle` shows it. That tester also lost rows under a deferrable key: past 4 MiB of created keys, and when the newer twin leaves or the older is updated. The last two need both twins stored, which a table with a key cannot do.

What else is left cannot be told from the events. If the two rows under one key differ only in zeros, defaults or NULLs, the events are those of a row that moves twice, or of one that is created and deleted. Only the row before the create tells, and a resend makes that evidence false. The same holds for an index's identity that stays, when the index's values are all fillers or the primary key changes.

A later independent tester (a model) showed that both halves were still wrong. Under `FULL`, the delete of a key with a 0 or a default was a reject whenever the stored row differed: after an earlier reject, a renamed label, a retyped column or a change by hand. And twins that differed by a NULL or in an added column were lost.
The events can tell more than was thought. PostgreSQL takes an index for an identity only if all its columns are `NOT NULL`, so one value in a column that the schema calls optional proves that the whole old row was sent. Its key is then true, and its NULLs and zeros are too.
A row that the same transaction has created is now compared in every column. `WavesTest.aWholeOldRowProvesItsKeyThoughThatIsZero` and `aTwinThatDiffersOnlyByANullStays` failed without that. A row with no such value, whose key has a filler and whose stored row differs, is still a reject.

A tester (a model) of that change showed that comparing with the stored row was the wrong idea. A row that one transaction created and deleted stayed, if the database got a column in between, or if an update of it was a reject. With no schemas, any `NOT NULL DEFAULT` column did the same.
A delete is now compared with the transaction's own last event for that key, by checksums of the cells that both have. With no schemas nothing is compared, since a default cannot be told from a value there, and plain keys are far more common than deferrable ones.
`WavesTest.aRowThatOneTransactionCreatesAndDeletesGoes` shows it. One needless reject is left: Debezium's `reselect` may put a later value into a create that had a NULL. The key's later create then follows, so the rows end right. Each create now costs a checksum of its cells, which was not measured.

The next tester (a model) broke both ends of that. The checksums were of the events' text, so a column that got another type in between made a twin of a plain row. They are of the values now. And with no schemas, `SET id = id + 1` lost rows again.
A filler is the same in every old row, so a column in which a transaction's old rows differ is sent, and is compared with no schema too. `WavesTest.withNoSchemaOldValuesThatVaryTellTwinsApart` and a third case of the test above failed without these. Each create's cells are now parsed twice.
If the database changes the value itself with no event, by `ALTER COLUMN ... USING` or a renamed label, the events are exactly a twin's. That delete is a reject, where `89464723` applied it. A reject that can be seen was preferred to a twin that is lost in silence. That was [fixed later](debezium-rejects-a-true-delete.md).

## Closed

From format 9 on, no waiver lets a source follow a deferrable key or an index as the replica identity. See [Debezium: refuse what cannot be right](../debezium-refusals.md).
