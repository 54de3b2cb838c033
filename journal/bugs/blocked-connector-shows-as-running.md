# A blocked subscription or Kafka sink showed as running

Found by fixers (models) who read the code.

**How it showed.** A subscription whose database was silent showed as running until its time-out of 60 s. So would one that waited for a lock, and a sink whose brokers did not answer.

**Cause.** The host spoke only for sources that had long not reported. A sink or a subscription may rightly report nothing for the length of a snapshot.

**Fix.** The host watches all connectors. Each step of a sink or a subscription counts as a sign of life, and 15 s with none shows as a stall. A subscription polls its slot, and so reports 10 s of silence itself.

**Test.** `SubscriptionTest.aSilentDatabaseShowsAsAStallBeforeItsConnectionIsGivenUp`, and `test_waiting_connector_shows_as_running` in `testing/known-issues/fixed/`.

**Cost.** A copy that has once waited shows as stalled until it ends. So does a database that decodes for over 10 s and answers nothing meanwhile.
