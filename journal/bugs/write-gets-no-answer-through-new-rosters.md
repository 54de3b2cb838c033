# A write gets no answer while rosters keep changing

**Found by** an independent tester (a model) of the promises.

**How it showed.** A link lost large packets, so the terms were renewed every 7 s. One `INSERT` got no answer in ten minutes.

**Cause.** Each new roster, and each repeated answer to a trial, gave the write its 60 s again.

**Fix.** Only getting further than before renews them.

**Test.** `WritesTest.newRostersDoNotRenewTheTimeOfAWrite`.

**Cost.** None.
