# A trigger changed a sink's values, and the sink ran on

**Found by** the author (a model) of [the rule for targets](../sink-targets.md), and reproduced by an independent tester (a model).

**How it showed.** A `BEFORE` trigger set one of the relation's columns, or an `AFTER` trigger updated or deleted another row. The table differed from the relation for good, and the sink showed as running.

**Cause.** The sink checked only how many rows each statement had changed.

**Fix.** One rule: a delivery to a table with triggers commits only if the table holds what was sent. Each written row is read back in the same batch, and PostgreSQL's count of the transaction's writes to the table must be no more than the sink's own, once deferred triggers have run.
If either fails, the next delivery is a snapshot, after which all rows are compared. A difference then stalls the sink. To refuse all triggers would have been shorter, but those that stamp a column or write an audit table are common and harmless.

**Test.** `SinksBeyondKafkaTest.soDoesATriggerThatChangesItsValuesOrOtherRows`, and `aTriggerMayFillAColumnOfTheTablesOwnAndWriteElsewhere` for the harmless ones.

**Cost.** One lookup for each written row, only in tables with triggers. It was not timed. A trigger that updates the table's own columns with a second statement makes each delivery a snapshot.
With `track_counts` off, PostgreSQL counts nothing, and a trigger's write to another row is as invisible as that of any other session.
