# A reload through `SET UNLOGGED` lost its rows

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** One transaction truncated a table, made it unlogged, loaded it and made it logged. Only the truncate was applied.

**Cause.** Any new file of the truncating transaction counted as explained. The catalog does not tell the two apart.

**Fix.** `TableComparison` compares all rows with a snapshot of the database's, by sums of their hashes. A difference that is left once the stream has reached that snapshot stalls the subscription until a refresh.

| other option | outcome |
|---|---|
| Count the rows that the transaction left | Built first. A second tester (a model) showed that it missed unlogged updates and deletes |
| Look each sent row up, as `RowChecks` does | Not built. A large load that its transaction then updates would overflow it |
| Compare the rows' `cmin` with that of the table's file | Not built. A later update overwrites it, and a deleted row has none |

**Test.** `SubscriptionTest.aReloadThatIsNotLoggedStallsIt`, `aReloadThatIsChangedUnloggedStallsIt` and `reloadsBesideOtherWritesDoNotStallIt`.

**Cost.** After each truncate of a table that could be made unlogged, its rows are read from the database. If they have changed since, the transactions up to then show in one version. The time was not measured.

The first comparison [passed rows that it had not compared](busy-table-hides-a-dropped-partition.md), and [never ended under frequent truncates](frequent-truncates-freeze-a-subscription.md).
