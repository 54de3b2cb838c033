# Expiry reached subscribers and sinks as corrections

Found by an independent tester (a model).

**How it showed.** A total that expiry lowered came as `replace`, and a row that it let through an anti-join as `insert`. While fixing that we found a second case: once a
table with a retention was dropped, a subscriber who resumed on a view that had read it got `delete` for rows that had expired.

**Cause.** The gateway knew which versions were expiry, but said so only of rows that left. The catalog remembered a retention that was reset, and not one whose table was dropped or renamed.

**Fix.** Every change has [a cause](../cause-of-changes.md). From level 7 the catalog remembers those retentions too.

**Test.** `ChangeCauseTest`, `SinkTest.eachRecordNamesItsCause`, a case of the console, `RetentionTest.whoResumesAfterTheTableWasDroppedStillSeesExpiries`, and the simulator's `CHANGES_NAME_THEIR_CAUSE`.

**What else was tried.** The design's entry has the other interfaces.
