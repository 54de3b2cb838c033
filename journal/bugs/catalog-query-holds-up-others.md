# A long catalog query holds up its node's other clients

**Found by** an independent tester (a model) under stress.

**How it showed.** Two queries of 30 million steps held other clients for 4.5 s. No time-out or cancel stopped them.

**Cause.** They run on their session's virtual thread, which nothing preempts, and had no meter.

**Fix.** They run under the session's meter, which takes turns and hears of a cancel, every 1,024 steps.

**Test.** `StatementLimitsTest.aLongCatalogQueryStopsAtItsTimeOut`.

**Cost.** A long one pauses 1 ms in every 6.
