# The upgrade stalled a sink whose user may not create temporary tables

Found by an independent tester (a model) of the fixes of sinks, before any release had it.

**How it showed.** After `REVOKE ALL ON DATABASE ... FROM PUBLIC`, a sink to PostgreSQL that had run on 5074c773 stalled at the upgrade.

**Cause.** Each such sink refills once at the upgrade, and a refill had come to need a temporary table.

**Fix.** Without that right, the sink deletes and inserts all rows in one transaction, unless a trigger on deletes or a rule would see that, or [a foreign key could lose data](sink-update-cascades-to-other-rows.md). Accepting the old bookmark was not chosen: it helps no view and no later refill, and the refill mends what the old release wrote wrongly.

**Test.** `SinksBeyondKafkaTest.aRefillNeedsTemporaryTablesOnlyIfDeletesWouldReachFurther`.

**Cost.** Such a user rewrites the whole table, and columns that only the table has return to their defaults. A table that other tables' rows refer to still needs the right.
