# Transactions that wait for COMMIT

**The problem.** Statements were saved as they ran. With psycopg's defaults, a `DELETE` and a close with no commit emptied the table, and so did a
`DELETE` before a failing `INSERT` in SQLAlchemy. The error on `ROLLBACK` came too late, and a lost connection got none.

## What is kept

| option | verdict |
|---|---|
| The statements, replayed at `COMMIT`. Argued | They could do something other than what the session was told, such as in `RETURNING` |
| Provisional rows on the shards, and a commit record. Argued | Atomic across keys, but every read, view and recovery would have to know of them |
| **For each key, the new row and the row that was read**, on the session's node | Chosen. A lost connection or node needs no cleaning up. It reuses the shards' container, with its spilling, and their logic for each kind of write |

The comparison is of whole rows, since rows have no version. A row that was changed and changed back passes, which is harmless.

## Reading one's own writes

Putting `stored EXCEPT changed UNION ALL new` into the plan needs no help from the engine. But nothing is pushed down through a union, so one inserted row
would make `count(*)` fetch the whole table. Instead the workspace runs each fragment as one more shard, and only the changed keys travel.

A materialized view could be refused, or show only saved rows. The first breaks every script that inserts and then reads a view in one text, and the second
answers it wrongly. So its query is put in its place.

## Commits that split each other

A compare-and-set alone never overwrites, but I had underrated how often it is saved in part. Two commits that share one key both pass their trials, and
the loser's other key is saved. Six psycopg clients moved 1 between two of ten rows for 5 s, through three nodes:

| | saved | `40001` | `40003` | the sum, which began at 0 |
|---|---|---|---|---|
| compare-and-set alone (`f18b257`) | 129 | 94 | 25 | 6 |
| a passed trial holds its keys against other trials (`cec1645`) | 158 | 128 | 0 | 0 |

The keys are held only in the owner's memory, and only against commits. Later tables are checked by a read, which holds nothing. Closing that gap takes a
trial of all tables before any is logged, and then single statements would have to wait for it too.

## Other choices

- **Pipelines** are transactions, as in PostgreSQL, because JDBC sends a text of several statements as one. The price is `40001` for contended pipelined
  `UPDATE`s. A request of nothing but a short run of `INSERT`s still goes straight to the shards.
- **A named commit never fails in its own check.** An earlier try may be saved, and `40001` would send the client on to a new name. It is sent with an
  expectation that no row meets, so that the shards either know the name or log its refusal.
- **`DROP TABLE` waits, and other definitions do not.** Waiting `CREATE`s need a private catalog with ids of its own. pandas' `if_exists='replace'` drops and
  creates one name, so there the drop is made early.

## CREATE TABLE AS

It is a definition and a write, and a node can die between them. At first the table was filled under a visible name for the operator to drop, and in a transaction it had its
real name at once, and stayed empty if the node died. Now it is filled under a name that is too long for SQL, and holds the number of the process that makes it. So the
roster alone tells that a table is abandoned, with no lease and no clock. The same sweep serves a `ROLLBACK`, which therefore cannot fail or wait.

A view over the new table, in the same transaction, takes effect at once and needs the table's name. Refusing that always would break a common script under
psycopg's defaults. So the table then appears early, and whole. Only one that holds uncommitted writes is refused, since a rollback could not take those back.

## Costs

Five nodes of 1 GB and the client on four cores of a busy machine, with rows of three columns. Each time is the median of three runs, in seconds, with the commit.

| in one transaction | `5bce8da` | `cec1645` |
|---|---|---|
| psycopg `executemany`, 50,000 `INSERT`s | 1.30 | 1.19 |
| the same, with no primary key | 0.83 | 0.98 |
| JDBC batch, 50,000 `INSERT`s | 2.11 | 1.21 |
| psycopg `executemany`, 500 `UPDATE`s by key | 2.15 | 1.62 |
| `COPY`, 500,000 rows | 1.55 | 3.39 |
| 100 `INSERT`s, each awaited | 0.35 | 2.12 |

A fresh read waits for an epoch, 23 ms here, and that is all of the last row. JDBC's batch took 4.23 s while each of its requests made one. Reading
the latest version would be quick, but could miss a key that another session had just been told was saved.
