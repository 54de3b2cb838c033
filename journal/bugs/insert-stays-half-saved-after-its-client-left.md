# An `INSERT` stays half saved if its client leaves during a failover

**Found by** an independent tester (a model) of the core.

**How it showed.** About 800 of 1,000 rows were saved for good.

**Cause.** A new roster dropped every write whose client had left.

**Fix.** One that has begun to be saved is dropped only if it could overwrite newer rows.

**Test.** `WritesTest.anInsertThatHasBegunIsFinishedAfterAFailoverThoughItsClientHasLeft`.

**Cost.** None.
