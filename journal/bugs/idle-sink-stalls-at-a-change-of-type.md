# An idle sink stalled at a change of type that kept the old column

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** One transaction added and filled a column, renamed the old one, and gave the new one its name. A sink with `snapshot = 'false'` then needed `accept_gap`.

**Cause.** The fill has a version before the rename, and its rows passed only if the old column was dropped.

**Fix.** They also pass if the column that takes the name is the newer one. A swap of names is still a gap.

**Test.** `SinkMigrationsTest.anIdleWebhookFollowsAChangeOfTypeThatKeepsTheOldColumn`.

**Cost.** None known.
