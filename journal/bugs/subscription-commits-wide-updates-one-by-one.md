# A subscription committed each update beside a large value by itself

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** Of 3,000 small updates, 486 had arrived after a minute.

**Cause.** Such a commit reads stored rows, so the reader waits for it, and collected nothing meanwhile.

**Fix.** While the stream has messages, it collects for 250 ms between two such commits.

**Test.** `SubscriptionTest.updatesThatLeaveOutLargeValuesShareVersions`.

**Cost.** Up to 250 ms more for a transaction in a backlog.
