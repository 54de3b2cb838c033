# An upgrade forgot a named definition

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A view was backfilling under a `write_id` at the stop for the upgrade. The repeat of its `CREATE` got `42P07`, though the first try had made it. The repeat of a replace made a second query version.

**Cause.** The upgrade made a new view live without recording its ticket. It postponed a replace, whose repeat was told that it was not made, and then made it too.

**Fix.** An upgrade to level 8 records the ticket. From that level on, settling a ticket gives up its postponed replace, so only the repeat runs.

**Test.** `upgrade_forgets_a_named_definition` among the fixed known issues, which needs the earlier release.

**Cost.** None.
