# A change of key lost its large value to another source's row

**Found by** an independent tester (a model) of the fixes to sources. The [rule for old events](second-source-replays-an-old-delete.md) had caused it.

**How it showed.** With `unchecked = 'placeholders'`, a row with a TOASTed value got another key, and another table later used the old one. If the first table's source was created second, the row was missing, and listed as a reject.

**Cause.** The event of the new key leaves the value out, and the old key's row, which had it, was rightly never saved.

**Fix.** `SentValues` finds the value in the old key's earlier events in the source's own topic.
To look only in the batch was weighed. The outcome would depend on where a batch ends.

**Test.** `SourceFamilyTest.aRowWhoseOldKeyIsARivalsByNowKeepsItsUnsentValue`. The tester's script with a real connector passed too.

**Cost.** At the first such change, a reader reads its own topic once more. Each then reads the stretches that have its old key.

## What is left

`twice_moved_row_lacks_its_value`: the old key's events lack the value too, since the row had changed its key before, or Kafka has lost them. The row is then still a reject. Earlier changes of key are not followed.
To save the old key's row after all would lose the other source's row, with no sign.

## Closed

From format 9 on, a Debezium source is its table's only source, and the code and tests above are gone. See [Debezium: refuse what cannot be right](../debezium-refusals.md).
