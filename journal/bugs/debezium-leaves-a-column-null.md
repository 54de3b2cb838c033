# A column that Debezium never sends was NULL, with no sign

Found by an independent tester (a model) of the drivers and connectors.

**How it showed.** A generated column was right after the snapshot and NULL in new rows. An `interval[]` was always NULL, and so was a `numeric[]` with a NaN.

**Cause.** PostgreSQL streams no generated column, and Debezium leaves out types that it does not know. A missing field took its column's default. A value that Debezium cannot convert becomes NULL by default.

**Fix.** An event that lacks a column with no default stalls the source, unless the column was added by `ALTER TABLE`, or `partial` is `replace`. The example stops the connector at a value that it cannot convert.

**Test.** `DebeziumTest.aColumnThatIsNeverSentStallsTheSourceUnlessItWasAddedOrHasADefault`. The NaN was tried by hand: the connector stops.

**Cost and what else was tried.** A new source over a topic whose old events lack a column needs `partial = 'replace'`. The first try compared each change with the snapshot's columns. It missed `interval[]`, which I had wrongly taken to arrive as NULL, and tables that were empty at the snapshot. Added columns are exempt, or no order of the two `ALTER`s would work.

An array of several dimensions arrives as one of NULLs, with no failure in Debezium. That is also what `{NULL,NULL}` looks like, so no reader of the topic can tell.
