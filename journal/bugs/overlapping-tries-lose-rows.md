# Two tries of a named transaction that overlap lose rows

**Found by** an independent tester (a model) of the clients.

**How it showed.** The repeat of a move came while the first `COMMIT` was being saved. Both succeeded, and up to two thirds of the rows were gone.

**Cause.** The repeat found the source empty, and sent an empty part under the name of the first try's full one. Where it came first, the full one passed for its repeat.

**Fix.** A try claims its name before it computes anything, and only the latest claim can commit.

**Test.** `CommitTest.aLaterTryVoidsTheOneThatIsUnderWay`, and the overlapping tries of the simulator's `Bank`.

**Cost.** The earlier try gets `40003`. The sync that checked the name at `COMMIT` has moved to the first write.
