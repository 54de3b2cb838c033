# A sink's backlog had stale values after a change of type

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** A new column was filled early, and again just before it took the old one's name. A sink that was behind sent the changes in between with the first fill's values.

**Cause.** Any value but the column's default counted as current.

**Fix.** A row from before the name passed is sent only if it stayed so until then. A second change of a row, or a delete, makes the backlog a gap. To let only the last version pass was not built, since a fill in batches would then be a gap too.

**Test.** `SinkMigrationsTest.eventsBetweenTwoFillsOfAColumnAreAGap`.

**Cost.** Such a backlog needs `accept_gap` even if its writers kept both columns right, which the sink cannot tell. So does one with a version after its first 65,536 rows.
