# The churn benchmark's test fails when no subscribed view happens to be replaced

**Found by** a full run of the tests.

**How it showed.** `BenchCommandTest.queriesChangeAndANodeRestartsInAReplace` counted no switch at which a subscriber was checked. The answers were right.

**Cause.** Four of 30 views have a subscriber, and a run has about 15 replaces. Which views those draw depends on how many changes are under way, and so on timing. The earlier release
counted exactly one switch in each of two runs, and this one 0 or 1.

**Fix.** The first change of every run replaces a subscribed view. The test's assertions, its seed and its fault are as they were.

**Cost.** A churn run has one more replace.
