# A sink reset a column that it had never written

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** After its table was copied and swapped, the table's own column got its default in all rows.

**Cause.** The bookmark's column numbers were those of the old table.

**Fix.** They count only under the same oid.

**Test.** `SinksBeyondKafkaTest.aTableThatWasLoadedAgainKeepsItsOwnColumns`.

**Cost.** A column that the relation loses during such a swap keeps its values.
