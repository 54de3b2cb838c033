# The Java client sends a batch as it is later, and not as it was at the call

**Found by** a tester (a model), from reading. `ClientFaultsTest` then showed it.

**How it showed.** A caller filled its arrays anew once `write` had returned, and a row went out with the next batch's key.

**Cause.** A write with a key that must wait goes in two parts, and each part was encoded only when its turn came.

**Fix.** Both are encoded before `write` returns.

**Test.** `ClientFaultsTest.rowsThatWaitAreSentAsTheyWereAtTheCall`.

**Cost.** The second encoding runs on the caller's thread. Not measured.
