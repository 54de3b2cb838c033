# A sink never passed a gap that lay far after its position

Found by a fixer (a model) who tested [another fix](upgrade-skips-a-brief-row.md#rows-from-just-before-the-stop). It was a regression.

**How it showed.** After an upgrade, a webhook delivered what the old release had kept, and then stalled for good with "was suspended at version 142, and lacks its changes from there". Its position stayed at 30, and its error did not name `accept_gap`.

**Cause.** Only a gap that a try meets at once is answered with a snapshot, and a resume reads 64 versions at first. Since `70bea632`, a try skips idle versions up to the present without saving them. So each try began at the same version, and failed at the same gap.
Sinks to PostgreSQL share that code. Kafka's already saved their position before a gap.

**Fix.** Idle versions are delivered, and so saved, if a gap follows them. The next try then begins at the gap.

**Test.** `test_long_before_the_gap` in `testing/known-issues/fixed/test_upgrade_skips_undelivered_rows.py`. No test has a sink to PostgreSQL, or a gap of another cause.

**Cost.** Such a sink shows as running, and then as stalled, for one more try.
