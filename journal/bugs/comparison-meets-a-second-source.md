# A comparison took a second source's rows for left over

**Found by** an independent tester (a model) of the fixes to Debezium sources.

**How it showed.** Two sources of one table were created 2 s apart. In 4 of 6 pairs the first showed as `stalled`, and named a right row of the second as missing from its database.

**Cause.** Whether a table must equal the database's was asked only when a comparison began. That hole was narrow for small tables until comparisons began to [wait for the connector](comparison-outruns-the-connector.md), so that fix brought this bug into plain use.

**Fix.** `RowWatch` asks at each review, before it takes a result, and ends a comparison that no longer applies.

**Test.** `testing/known-issues/fixed/test_comparison_meets_a_second_source.py`, which the tester saw fail. It passed once with the fix. It rests on timing, so CI does not run it.

**Cost.** One more look at the catalog for each review while a comparison runs.
