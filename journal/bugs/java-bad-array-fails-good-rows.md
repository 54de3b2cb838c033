# One unsupported value fails all rows that a `TableWriter` has gathered

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** With `{NaN}` for a `NUMERIC[]` in one row, 99 good rows got its error.

**Cause.** The client searched for the bad row only after errors of the classes 22, 23 and 54.

**Fix.** It does so after `0A000` too.

**Test.** `ClientFaultsTest.aRowWithAnUnsupportedValueFailsAlone`, seen to fail.

**Cost.** None.
