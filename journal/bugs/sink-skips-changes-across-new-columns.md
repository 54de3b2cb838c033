# A sink of alerts skipped changes if its columns changed while it was behind

Found by an independent tester (a model) of the fixes of sinks.

**How it showed.** A sink with `snapshot = 'false'` was paused, an alert came and went, and the relation got another column. The alert was never sent, and the sink showed as running.

**Cause.** Kafka's writer tried no resume under another layout. For a view, the refusal to resume across other columns did not count as a gap.

**Fix.** Kafka's writer writes the missed changes in the snapshot's transaction, before it. A sink of a view stalls until `accept_gap`, unless it has had the last version of the old columns, which a webhook now reports.

**Test.** `SinkMigrationsTest.aTopicOfEventsGetsThemAllBeforeTheSnapshotOfNewColumns` and `aViewsNewColumnsStallOnlyASinkOfEventsThatIsBehind`.

**Cost.** A sink that is paused or restarts during such a replace stalls even if it has missed no row.

**The rest, found by reading.** Nobody had subscribed to a view's new columns at the switch, so their changes lasted only seconds, and a sink that came later skipped them. `Interests` now keeps them for as long as the old columns have an audience, and a sink that comes later still stalls. `SinkNeedsTest` shows it. Such a view's changes are then kept even if no subscriber comes back.
