# Debezium missed a column that was filled just before Dunlin got it

**Found by** an independent tester (a model) of sources under migrations.

**How it showed.** One script added and filled it in the database, and then added it here. The old rows kept NULL, with no sign.

**Cause.** Both fell between two checks, so the baseline never had the column without its local one.

**Fix.** An event with a field that the baseline lacks waits for a fresh check, whose result its reader logs.

**Test.** `UpstreamChecksTest.aColumnThatIsFilledThereJustBeforeItIsAddedHereShows`.

**Cost.** None.
