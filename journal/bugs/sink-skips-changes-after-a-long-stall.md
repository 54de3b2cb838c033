# A sink of alerts skipped changes after a long stall

Found by an independent tester (a model) of the manual's admitted limits.

**How it showed.** A webhook with `snapshot = 'false'` was down for longer than changes are kept. An alert that came and went was never sent, and the sink showed as running.

**Cause.** Every sink answered a gap with a snapshot, which makes only a copy right.

**Fix.** A sink with `snapshot = 'false'` stalls at a gap until `accept_gap` is set. That is logged as a version, so it covers no later gap.

**Test.** `RestoredConnectorsTest.sinksOfEventsPassAGapOnlyOnceItIsAccepted`.

**Cost.** Such a sink needs its operator after a long outage or a restore.
