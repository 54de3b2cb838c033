# A pooler in transaction mode breaks a sink's statements

**Found by** an independent tester (a model) of the fixes to sinks.

**How it showed.** Behind PgBouncer 1.18 in transaction mode, `CREATE SINK` and deliveries get `prepared statement "S_1" already exists`. Sinks refill again and again, or stall. Session mode works. `5074c773` has it too.

**Cause.** The JDBC driver names its statements, and the pooler gives one server connection to several clients.

**Fix.** None yet, and none was tried. `prepareThreshold=0` in `UpstreamDatabase` is the lead. It would plan the queries of the catalog anew at each delivery.

**Test.** `pooler_breaks_a_sinks_statements`, which is expected to fail.
