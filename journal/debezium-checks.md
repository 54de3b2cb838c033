# What a Debezium source checks

**Problem.** An independent tester (a model) found sources that showed `running` with no lag while their tables were wrong or frozen, and an example connector that made the database refuse its owner's writes.
The cause is the same each time: the topic does not say what the connector has left out, nor what PostgreSQL never sent. Only the chosen options below were built. The others were argued.

## Where the truth comes from

| option | |
|---|---|
| More rules over the events | Earlier fixes took this way five times, and each was broken by the next tester. A dropped `TRUNCATE` leaves no event to judge |
| Debezium's heartbeat topic | It needs no address, but says only that the connector lives |
| Catalog facts in the heartbeat's logical message | It needs no address either, and is in order with the changes. But the check would be a long query in each user's connector, which no release of ours could mend |
| **Ask Connect's REST API and PostgreSQL's catalog** | Two more addresses. The catalog's half is in the package `upstream`, which knows nothing of Kafka |

**The addresses are required**, for a new source whose events name a PostgreSQL database. With an optional check, the default would stay wrong in silence. Other producers of the format have no such database to ask.
The sources of earlier releases go on without addresses, and stall only at events that could mean two things. `unchecked` is the way out, by name, so that one accepted risk does not turn off the rest. Format 9 [ended both](debezium-refusals.md): older sources need the addresses too, and only a check that cannot be made may be skipped.

## Stop, or read on

A wrong setting or table definition makes the next events wrong, so reading stops. A failed connector, a dropped partition or a silent database leaves the events sound, so the source reads on and shows as stalled.
Stopping while Connect does not answer would have made every source depend on two more servers. A fault is logged in the source's options, since mending a publication does not bring back what it left out.

A poll can be late by 3 s. One event does harm in that time that no later one mends: a delete of an all-zero key under an index's identity takes another row. A batch with such a delete waits for a fresh check.

## Changes with no event

The source keeps a baseline of the catalog in its options, and moves it on whenever a change is harmless.

| change | sign | why not the obvious one |
|---|---|---|
| `ALTER ... TYPE ... USING` | a new file and a new `xmin` of the column | The type may stay the same. A new file alone is also `VACUUM FULL` |
| a partition's `TRUNCATE` | a new file whose transaction is not that of the last truncate event | "Only some partitions changed" misses a truncate that lists them all |
| `ATTACH PARTITION` | the columns changed in the command that linked it | Our first sign was that the table is older than its link. That misses a table that is made, filled and attached in one transaction |
| `DETACH`, a change and `ATTACH` | a new `xmin` of the link | Both can fall between two checks, so the list of partitions stays the same |
| out of the publication and in again | a new oid of the entry, or a new `xmin` of the publication | the same |
| a rename, or another schema, and back | a new `xmin` of the table's row type | The table's own row also changes with every grant and added column |

A second independent tester (a model) found the last three, and that unlogged partitions and inheriting tables were not refused: with two that leave no trace, 9 of its 26 cases ended wrong with no sign.
`VACUUM FULL` of a partition, or a wider integer type, stalls in vain. We preferred that to missing a change.

## The example

It published all tables and gave them `REPLICA IDENTITY FULL`. A later table with no key, and on PostgreSQL 18 any with a generated column, then refused `UPDATE` and `DELETE`.

| option | |
|---|---|
| `publication.autocreate.mode=filtered` | It publishes every listed table, so a keyless one still breaks, and with no list that is all of them |
| A script that the user runs first | Plain, but the example would not start without it |
| **An initial statement that publishes only the safe tables** | Longer, but it needs no step and alters no table |

Without `FULL`, updates leave large values out. The example had Debezium read those from the database, which could show a later value early, and cost a query for each row with a NULL. The source now takes them from its stored row.

## Torn transactions

Those of one table are now [kept whole](debezium-whole-transactions.md). At first all were refused: a new source whose events name a database needs `unchecked = 'transactions'`, and the error names `CREATE SUBSCRIPTION`. Sources of earlier releases go on. [The choice of that rule](bugs/debezium-tears-transactions.md) has its own entry.

Debezium's transaction topic gives each transaction's count of events for each table, so a reader could wait for all and commit them together. On paper that needs all of these, and none was built:

- one reader for all tables of a database, where each partition now has its own, on any node, and a stall of one table would stop all;
- a saved position in the WAL, since Connect sends a stretch again after a crash, which spoils the counts and takes some tables back before others;
- a source's rows in a staged write, for a transaction that is larger than an epoch;
- waves that read stored rows and still commit as one.

That is most of a source that reads the WAL itself, which gets transactions whole from PostgreSQL. Cutting batches at transactions' ends would be cheap, but would mend only those that touch one table.
