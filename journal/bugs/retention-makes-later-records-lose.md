# After a change of retention, a source's corrections were dropped for hours

**Found by** an independent tester (a model) of sources under migrations.

**How it showed.** One `TIMESTAMP` was the revision and the event time. A retention was set from New York, and later records lost to the stored rows.

**Cause.** A source converts times to the retention's zone, so revisions fell by 5 hours.

**Fix.** An `ALTER TABLE` that moves that zone west fails with `2BP01` while the table has a source.

**Test.** `MigratedSourceTest.aRetentionMayNotLowerTheRevisionsOfLaterRecords`.

**Cost.** None.
