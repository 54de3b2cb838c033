# A Debezium update wiped a large array that it did not touch

Found by an independent tester (a model) of the connectors.

**How it showed.** With the example's connector, `UPDATE t SET n = 1` made a `float8[]` of 2,000 elements NULL.

**Cause.** Debezium has no placeholder for most array types, and sends NULL. Dunlin cannot tell that from a real one.

**Fix.** The example turns on Debezium's `ReselectColumnsPostProcessor`, which reads NULLs and placeholders from the database.

**Test.** `RealDebeziumTest`, with the table `wide_arrays`. Its first pass still lets placeholders through, so that Dunlin's own handling of them stays tested.

**Cost and what else was tried.** Connect makes one query for each event with a NULL, and a row may show a later value early. `event.converting.failure.handling.mode=fail` would stop the connector at each such update.
