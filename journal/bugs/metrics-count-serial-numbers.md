# The metrics counted rows that were not saved

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Ten inserts with a `SERIAL`, and ten that were rolled back, counted as 30 writes and 30 rows.

**Cause.** The write that takes numbers was counted like a client's, and rows were counted as they were sent.

**Fix.** Writes to hidden tables are left out, and rows are counted from the outcome.

**Test.** `MonitoringTest.prometheusCountsWhatClientsDid`.

**Cost.** None.
