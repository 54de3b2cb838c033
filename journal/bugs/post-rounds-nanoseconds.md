# An upsert rounded its key, and so replaced another row

**Found by** a model, as a lead that had no script. A later review (a model) found the other ways in.

**How it showed.** Two posted lines whose keys were 100 ns apart gave `"saved": 2`, a warning, and one row. So did the CSV keys 1.001 and 1.002 in a `NUMERIC(5, 2)`, and two times of one day in a `DATE`.
A source with `timestamps = 'nanos'` merged two keys with no sign at all.

**Cause.** Each way in had its own rule for rounding, and only the Java client's session asked whether the column was in the key.

**Fix.** One rule: a write that replaces rows by their keys refuses a key whose cell is not the value that was sent (`ExactValues.checkKey`, and `JavaValues.toKeyCell` for Java's values). Going through the types found more cases: a date before a `TIME`, spaces past a `VARCHAR`, and a `timestamp_column` that is too coarse. Floats and intervals cannot be keys.
Avro and Connect cut nanoseconds before any column is known, so they now mark the text that they have cut (`StandIns.ofNanos`). To hand on all nine digits instead would have made every such value a bad record, where the manual promises to cut them.

A refusal of nanoseconds in all columns [was tried](source-drops-offsets-and-digits-of-times.md) earlier, and undone: it broke programs that send Java's `Instant.now()`. Now only those break that have such a time in a key, and they could lose rows.

A `COPY` or an `INSERT` into a table with no revision column still rounds, since two keys that become one are a duplicate there, as in PostgreSQL.
With a revision column, an `INSERT` of 1.002 still replaced the row of 1.001, as an independent tester (a model) showed. The binder now holds such a key to the same check, by its text: at once for a constant, and row by row for a query.
A cast that the user wrote may round, and so may the reading of a parameter, which has the column's type before the statement is bound.

**Test.** `OutsideValuesTest.noUpsertRoundsAKey`, `RecordValuesTest`, `AvroTest`, `CellsTest` and `TimePrecisionTest`.

**Cost.** A producer that relied on the rounding of a key must round it itself.
