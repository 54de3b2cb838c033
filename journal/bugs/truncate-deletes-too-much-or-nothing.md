# A Debezium truncate deleted other sources' rows, or left its own

Found by an independent tester (a model) of the connectors. The manual admitted the second half.

**How it showed.** `TRUNCATE` of one PostgreSQL partition emptied a table that several sources fed. In a topic with several partitions, a truncate was a reject, and the source went on with rows that the database no longer had.

**Cause.** The reader deleted every row without asking who else feeds the table. And a reject is the wrong outcome for a record that stands for all rows.

**Fix.** A truncate that cannot be placed stalls its source just before it. The error says to delete the rows, and gives the `start_offsets` that go on.

**Test.** `DebeziumTest.aTruncateThatCannotBePlacedStallsTheSourceAndDeletesNothing`. `whatCouldBeReadInTwoWaysIsRejected` no longer expects the reject.

**Cost and what else was tried.** Such a source now needs an operator. Marking each row with its source would avoid that, but changes every stored row.
