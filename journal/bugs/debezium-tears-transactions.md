# Versions hold parts of a Debezium transaction

**Found by** an independent tester (a model): 325 false alerts in 400 balanced transfers.

**Cause.** Each table has its own topic and source, each partition its own reader, and a batch ends wherever the poll does.

**Fix.** A refusal. `CREATE SOURCE` fails with `55000` if the topic's events name a database, and for PostgreSQL names `CREATE SUBSCRIPTION`, which keeps transactions whole. On an empty topic the source stalls at its first event.
`unchecked = 'transactions'` accepts torn transactions. Sources of earlier releases go on, and still tear them.

**Test.** `UpstreamChecksTest.aSourceThatWouldTearTransactionsIsRefusedOrStallsUntilThatIsAccepted`.

**What else was weighed.** These were argued from the code, and not built.

| option | why not |
|---|---|
| End batches where `source.txId` changes | No event says that it is its transaction's last, so a quiet table's last transaction would wait for ever. It does nothing for two tables or partitions |
| Wait for the counts in Debezium's transaction topic | It could be made right, but takes [a second subscription's worth of code](../debezium-checks.md#torn-transactions). It is the way to whole transactions from other databases |
| Refuse only the second source of a database | A transfer between two rows of one table is torn too |
| Stall at the first transaction that has two events | Its first event is in a version by then, and a source does not see other tables' events |

## Found again

An independent tester (a model) of the manual's caveats showed that no source could do without the option. In 200 balanced updates of one table, a rule on their sum fired in 656 versions.
Both of the first two options above are now [built, for one table](../debezium-whole-transactions.md), with their costs. The tests are `DebeziumTransactionsTest` and `UpstreamChecksTest.noVersionHasAPartOfATablesTransaction`.
