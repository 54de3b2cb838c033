# A true zero hides that a deleted row is the older of two with one key

**Found by** an independent tester (a model) of the [fix for blank shapes](debezium-takes-a-blank-shape-for-a-value.md).

**How it showed.** Under a deferrable key and the example's settings, one transaction inserted a new row 1 and deleted the old row 1. The two differed only in a column whose old value was `0`, `false` or the text `{"x":0,"y":0}`. Dunlin deleted the new row, with no reject.

**Cause.** Such a value was taken for a filler, which proves nothing about [twins](debezium-deletes-the-wrong-row.md). But Debezium puts a zero only in a `NOT NULL` column. The JSON was new with the fix for shapes, whose pattern took any of a filler's parts for the whole.

**Fix.** In a column that may be NULL, any value but the default counts as sent, and so shows that the whole row was. A filler in parts must have one of Debezium's own, such as `srid`.

**Test.** `ReplicaIdentityTest`, of which three cases failed without the fix.

**Left.** If every column that differs is `NOT NULL` and was zero, and no other has a value, the events are those of a plain delete. That is part of `debezium_deletes_wrong_row`.
