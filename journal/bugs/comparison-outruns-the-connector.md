# A comparison of rows ends before the events that it should judge have come

**Found by** CI, where `UpstreamChecksTest.soDoesARowThatLeftItsKeyUnderAnIndexThatNoCheckSaw` failed once. It had passed in every earlier run.

**How it showed.** One transaction inserts a row, and changes its key under a replica identity that it then drops. The old row stayed in the copy, and the source showed as `running`.

**Cause.** A source sees an `ALTER TABLE` in PostgreSQL's catalog as soon as it commits, and compares its rows. The comparison first waited for the end of the topic, but not for the connector. If that was a few seconds late, the copy did not yet have the old row, so its key was no suspect. The new row was one, and was cleared once it came. The comparison ended with no difference, and none followed.

**Fix.** Every comparison first waits until the connector has confirmed the database's present place in the WAL, and the source has saved the topic up to there. The proof of a suspect and the search after a lost partition already did, so there is now one way to wait.

**Test.** `testing/known-issues/fixed/test_comparison_outruns_the_connector.py` pauses the connector over that transaction. It failed without the fix, while its control passed. The test in CI is unchanged.

**Cost.** A comparison starts up to one heartbeat later: 5 s with the example's settings. With no heartbeat and no writes it may not start, where before it could only end if nothing differed.

**Other guesses.** A comparison that fails is tried again after 60 s, so two failures would also outlast the test's 120 s. CI's log of the nodes was not kept, so that is not ruled out, but nothing showed it. A baseline that is taken after the transaction cannot be the cause, since `CREATE SOURCE` logs it.
