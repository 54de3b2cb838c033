# A change of type stalled an idle sink if the column had a NULL

Found by a fixer (a model) who read the code.

**How it showed.** One transaction added a column, filled it, and gave it the old one's name. A sink with `snapshot = 'false'` needed `accept_gap` if a changed row had NULL or the default there.

**Cause.** Such a cell was taken for one from before the fill, whose value would be lost.

**Fix.** `ReusedNames` now sees the dropped column too. The cell passes if the old column has the same value.

**Test.** `SinkMigrationsTest.anIdleWebhookFollowsAChangeOfTypeOfNullsAndDefaults`.

**Cost.** None known. A changed row whose old value has become NULL or the default is still a gap, since it looks just like one from before the fill.
