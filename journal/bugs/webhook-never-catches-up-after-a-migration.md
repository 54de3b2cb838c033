# A webhook's backlog started over at each failure after a migration

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** A receiver that refused each 40th request never got more than 40 of 120 alerts.

**Cause.** The changes before a new snapshot went one version at a time, and none was reported, since a report also says that the snapshot is delivered.

**Fix.** They go in full requests, and are reported. Where that would pass the version from which the snapshot is owed, a failure first logs a later one.

**Test.** `SinkMigrationsTest.aWebhookThatOftenFailsEndsItsBacklogAcrossANewColumn`.

**Cost.** One definition for each such failure.
