# An upgraded Debezium source was never checked

**Found by** an independent tester (a model) of the manual's caveats.

**How it showed.** Its connector dropped truncates. The old rows stayed, and the source showed as running.

**Cause.** Only new sources had to have the options that the checks need.

**Fix.** An older source that lacks them reads on, but shows as stalled until it has them or `unchecked`.

**Test.** `EventDoubtsTest`.

**Cost.** None.
