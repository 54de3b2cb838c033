# `start = 'latest'` cut a Kafka transaction in two

Found by an independent tester (a model) of the connectors.

**How it showed.** A debit was sent before `CREATE SOURCE`, and its credit and commit after. The table had only the credit.

**Cause.** The start was the end of the log, open transactions included.

**Fix.** It is the last stable offset, as in Kafka's own `seekToEnd` under `read_committed`.

**Test.** `SourceTest.theLatestStartIsBeforeAnOpenTransaction`.

**Cost and what else was tried.** None.
