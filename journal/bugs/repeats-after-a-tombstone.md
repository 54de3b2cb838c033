# After a delete, a killed connector's repeats show

**Found by** an independent tester (a model) of the fixes of sources.

**How it showed.** The topic ended with a delete, and Connect and the nodes were killed. A total that is always 0 then went 0, 580, 297, 0.

**Cause.** A new reader took the newest transaction from the last record, and a tombstone names none.

**Fix.** A new reader searches the topic for its first event's original, so it needs to recall nothing. That also works if it starts in the midst of the repeats. Reading back past the tombstone was tried first, with a way of skipping that [proved unsafe](../debezium-whole-transactions.md).

**Test.** `DebeziumTransactionsTest.aNewReaderKnowsRepeatsAfterATombstoneAndInTheirMidst`.

**Cost.** At each start, a reader fetches the records from a second before its first event's commit. It was not measured.
