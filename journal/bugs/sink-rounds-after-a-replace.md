# A sink's table rounded values

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** A replace turned a `date` into a `timestamp`. The table that the sink had made cut off the times, and the sink ran on.

**Cause.** Values go as untyped text, and the table's types were never read.

**Fix.** Each delivery locks the table and reads its types. `RoundingCheck` has PostgreSQL cast the values for a column of another type there and back, and stalls the sink if one changes. To stall on the types alone was considered. It would stop every sink of a `sum` into a `numeric(12, 2)`, whose values fit. To alter the table is left to its owner, since views there may depend on it.

**Test.** `SinkMigrationsTest`, the cases `other_type` and `finer`.

**Cost.** Two more round trips in each delivery, and one in each batch for each column of another type. A sink that relied on the rounding stalls until its view casts.
