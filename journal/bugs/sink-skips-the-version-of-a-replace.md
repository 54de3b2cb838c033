# A sink of alerts skipped the version in which its view got other columns

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** A row that came in that version, and went before the sink's snapshot, was never sent. Two such changes in a row stalled every healthy sink.

**Cause.** The old columns' changes end before the switch, and the sink resumed after it. And once the columns have changed again, those in between are gone.

**Fix.** The sink's snapshot is now that of the switch. `ReplacementDiff` works it out from later rows and the changes since, for which such a view keeps the old rows of its replaces.
A migration or replace first waits up to 30 s for the running sinks that have yet to deliver such a snapshot. To keep writes out of the switch's epoch was not tried, since every shard would have to know that epoch beforehand.

**Test.** `SinkMigrationsTest.sinksOfEventsMissNoneWhileTheirViewGetsOtherColumnsAgainAndAgain` and `SinkNeedsTest`.

**Cost.** That wait, also for a migration of another relation. Such a view's kept changes are larger for a while.

**What is left.** A sink still stalls if its snapshot takes over 30 s, or two sessions change the columns at once.
