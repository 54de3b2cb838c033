# After any widening, an upgrade with many recent views took no writes for minutes

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With 3,000 views in the log, the first write came after 251 s of each node's CPU, against 11 s with no widening.

**Cause.** The fix for [joins with old types](join-keeps-a-columns-old-type.md) tries each replayed view over a widened table on a copy of the whole plan.

**Fix.** Only a view with a join is tried, since no other takes its types from an operator. Thousands of joins over a widened table that are younger than the last catalog snapshot would still be slow.

**Test.** `WidenedColumnsTest.aReplayCopiesThePlanOnlyForAJoin`.

**Cost.** None.
