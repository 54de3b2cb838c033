# A bad row of a `TableWriter` fails the rows that were gathered with it

**Found by** an independent tester (a model) of the clients.

**How it showed.** One row broke a `CHECK`, and another thread's good row got its error. Bad `JSONB` did the same.

**Cause.** Gathered rows were one write with one future, and the cluster refuses a write whole.

**Fix.** Each row has its own future. After an error of class 22, 23 or 54, which saves nothing, the client sends the halves under new sequence numbers until the bad rows stand alone.
The halves go in order and inside the write's turn, so later rows of a key cannot pass them.

**Rejected.** Having the node list the bad rows would change the protocol, and a repeat would need the first try's list, as over HTTP.

**Found on the way.** A callback that waits for another row of its write would have blocked that row's future. So each future that has callbacks is completed on its own thread.

**Gaps in the first fix,** which an independent tester (a model) found.
- After an attempt with no answer, the refusal became `40003`, and the good rows failed with it. An error that follows from the rows alone now counts for the earlier attempts too.
- With 5% of bad rows, the search outlasted the deadline of the writes behind it. They now wait for as long as a search gets answers.

**Tests.** `JavaClientTest.aBadRowFailsNoOtherAndChangesNoOrder`, and in `ClientFaultsTest`, `aBadRowIsFoundAfterAnUnansweredAttemptToo` and `aWriteWaitsPastItsDeadlineForASearchThatGoesOn`.

**Cost.** A future for each row, and a virtual thread for each with a callback. Not measured. One bad row among 2,048 takes 22 more round trips.
