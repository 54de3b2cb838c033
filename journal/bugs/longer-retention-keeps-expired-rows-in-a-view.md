# A longer retention keeps expired rows in a view

**Found by** an independent tester (a model) of views and expiry.

**How it showed.** 294,000 rows of one time were leaving under a day's retention, which was then set to 30 days. The table ended with 1 row, and its daily counts with 195,864.

**Cause.** The step that ends a crowd hides the rows that no sweep has taken, with no retractions for a short window. The day had just become short, but the step named the old retention, so the window did not leave either.

**Fix.** That step names today's retention, and like any other waits until the short windows that it cuts have passed it. The rows that it would have hidden stay until then, in the table and in its views.

**Test.** `RetentionTest.aWindowThatBecomesShortWhileACrowdLeavesEqualsItsQuery`.

**Cost.** None.
