# A row stays if its transaction created, rewrote and deleted it

**Found by** a tester (a model) of [an earlier fix](debezium-deletes-the-wrong-row.md).

**How it showed.** One transaction inserted a row, ran `ALTER COLUMN ... USING`, and deleted the row. The delete was a reject.

**Cause.** Those are the events of two rows under a deferrable key, and the decoder went by the events alone.

**Fix.** A source that checks its database's key knows that it is plain, and applies the delete. The reject remains with no such check, after a fault that is not yet accepted, and for a transaction from before the source, when the key may have been another.

**Test.** `UpstreamChecksTest.aRowGoesThoughItsTransactionRewroteItWithNoEvent`.

**Cost.** A key that is deferrable only between two checks now passes for plain.
