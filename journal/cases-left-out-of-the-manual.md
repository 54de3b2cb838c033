# Cases that the manual leaves out

The manual had grown to 80,000 words. Each fix of a rare bug had added a sentence, and readers could no longer find the rule among its exceptions.

| option | |
|---|---|
| Say the same in fewer words | Tried in earlier rounds. It made riddles, such as "An expired row beats its key's lower revisions for one more retention" |
| Delete the rare cases | They still hold, and whoever changes that code needs them |
| State the rule in the manual, and keep the full text here | Chosen |

A passage came here if it tells how something works inside, or lists cases in which the product stops with an error that says what to do. What can lose data or give a surprising answer stays in the manual.
Each passage is as release 0.9 had it, under the page that now has its rule.

## [Kafka](../docs/guides/kafka.md)

In a new row, a missing column takes its default, which for a key must be constant. If a record leaves out a column whose stored value is not the default, it is a bad record, since it would wipe that value. A row keeps a default that the column had earlier. Of those from before the source, that holds for the table's last 256 constants of up to 1,000 characters. A computed default such as `now()` is computed anew.
If your producers leave NULLs out, set `partial = 'replace'`: the column then gets its default. That is also much faster than `reject`, which must read the stored row.

A field fills the column with its name, or else one that differs only in case or separators: `merchantId` fills `merchant_id`. Unknown fields are ignored, unless the record also lacks a column that the field may be meant for:

- one whose name is a typo away from the field's, or where either name begins the other;
- under `partial = 'reject'`, any that has no default and was not added by `ALTER TABLE`.

Such a record is bad. Fields that begin with an underscore, or are listed in `ignore_fields` (`*` for all), never count, and nor do those of dropped columns.
A field with the former name of a renamed column that the record lacks stalls the source, unless `ignore_fields` names it. So does one whose name has gone to another column, until `paths` says which field the renamed column takes.
A column that has taken another's name stalls it at a field with its own former name.

A column that gets a dropped one's name takes its field, path and unit only if it has had no field of its own. That holds if it is added under that name, or for a change of type: it was added after the source, with another type, and no record has filled it.
Any other stalls the source at the dropped one's name or path, until it has a path. A column that has taken a path stalls it at a field with its own name, until `paths` or `ignore_fields` names that field.

A source from an earlier release may lack `extra_decimals` or `partial`. It reads as with `reject`, but stalls at its first bad record until you have set both.

If a column is listed twice, the first path with a value wins. A path through a `null` or past an array's end gives NULL. A missing field leaves the column out, and the fields beside it count as unknown.
A record's key may have the column at its path, under its own name, or under the path's last name.

Otherwise **a key's different records in two partitions stall the source**, and their timestamps do not decide. So does a delete with no revision, or one of Debezium's, in another partition than its row.
The exception is a record that reached Kafka a few seconds or more after the other was saved. Even that stalls if its timestamp is no later than the other's and under 45 s old, since a failed broker can hide records that long.

Adding partitions moves keys, and producers notice it at different times. So without revisions, pause the producers until the source has no lag, multiply the partitions, as from 6 to 12, and resume once `dunlin.sources` shows all of them as `running`.
Debezium need not pause, since it is its topic's only producer. An added partition is found within seconds, and waits until the earlier records of the others are saved.

While the source is stalled, the record with the later timestamp has the row, and an earlier one that was read after it is [listed](../docs/guides/kafka.md#bad-records).
To go on, set `accept_partitions` to the topic's count of partitions. That turns these checks off, which is safe only if rows never change, or a key's later record always has the later timestamp. Otherwise send the right values again. Unset it a few minutes later.

Any other growth, as from 6 to 8, moves keys between old partitions. It stalls the source at once, unless it has revisions or that option.
Kafka does not record that a topic has grown. So after `CREATE SOURCE`, and when partitions are multiplied, the source shows as `starting` and scans the keys of all unread records.
It goes on if the default partitioner of Java's client or librdkafka placed them all, or if there are at most 50,000 keys and none has moved.

If a `TIMESTAMP` is both the revision and the event time, its zone cannot move west while the table has a source: `ALTER TABLE` fails with `2BP01`.

A record that is older than the retention also deletes its key's row, unless that has a higher revision. It can be loaded again once the retention allows it.
Any other bad record may be a correction, and would leave an outdated row. So in a table with a primary key, **a bad record stalls the source** unless its key can be read, and has no row or one with a higher revision.
The key is read from a value that is whole JSON, and under `upsert` and `debezium` from the record's key too. A record with no such key, even stray text, passes only while the table is empty and the topic has one partition. A bad record that has passed still counts for [the order](../docs/guides/kafka.md#order), so the source stalls if another partition then has a record of its key that may be older.

### Memory

A node's sources share a sixteenth of its heap for fetched data, another for producers' batches that are larger than a source's part of that, and an eighth for decoded rows, or half as much again to finish Debezium's transactions. Beyond that, each source may hold 4 MiB of keys, one Debezium event, and about 16 MiB of stored rows.
A broker's answer may have up to 128 MiB, or a quarter of the heap.

## [Debezium](../docs/guides/debezium.md)

One node reads all topics of that connector, even if it renames them. A source that is stalled or behind holds up the others at their next transaction with it. Transactions that share no partition may show in either order.
So each source must know its connector and table from the start. Its topic's first event tells them, or else the options `connector` or `topic_prefix`, and `database_table`. Debezium's own name for a topic does too, once the transaction topic exists.
Transactions from before a source was created, or was given `start_offsets`, may have shown without its part.

In these cases a source is refused or stalls, unless you accept parts of transactions with `unchecked = 'transactions'`:

| case | once it is accepted |
|---|---|
| the topic is empty, and nothing tells its connector and table, as if another program writes it | its first transaction may show without its part |
| the topic has over 32 partitions | each row is saved by itself |
| there is no transaction topic | each table's part ends where its next begins, or after 1 s with no event. With several partitions, each row is saved by itself |
| the rest of a transaction has not come for 10 s, or its source has stalled | what has come is saved |
| a transaction has a truncate, or its records for all tables take over a 32nd of the node's heap, or it needs over 12 MiB of stored rows | it is saved in parts |

While one of these checks fails, the source reads nothing. Afterwards it reads on, but shows as `stalled`, since changes may have been lost. Once the rows are right, run `ALTER SOURCE ... SET (accept_table = 'true')`.

| check of | wants |
|---|---|
| settings such as `skipped.operations` | the example's value. `topic.prefix` and `table.include.list` must cover the table |
| the connector's lists of columns | no followed column that the connector leaves out, masks or cuts |
| the snapshot | a snapshot of all the table's rows |
| the key | the same primary key on both sides, not deferrable |
| the replica identity | `DEFAULT` or `FULL`, on each partition too |
| arrays | `FULL`, for arrays of other than `text`, `varchar`, `int`, `bigint` or `uuid` |
| columns | no column that PostgreSQL does not send, such as a generated one, and no wrong unit in `timestamps` |
| columns | no `timetz` or string of bits, no `real` for a `DOUBLE PRECISION`, no text for a `JSONB`, and a point only for JSON. The same goes for domains and arrays of those |
| the publication | all changes under the table's own name: no unlogged partition or inheriting table |

A source also shows as `stalled`, but reads on, while the connector has failed or is paused, or either address does not answer. It does so too after the changes below, for which PostgreSQL sends no event. Mend any rows that they affected, and accept the table.

| of | change |
|---|---|
| partitions | one was dropped, detached, truncated, attached with rows, or given a `VACUUM FULL` |
| columns | one was rewritten, dropped, renamed, or added there first or with another default, or an enum's label was renamed, or its name went to another of Dunlin's columns |
| the publication | it was altered, or the table's name, schema or owner was |
| the replica identity | another unique index was made, changed or dropped |

The same holds if one of those may have happened between the topic's oldest record and `CREATE SOURCE`, as is always so for a partitioned table with records. A few changes leave no trace, and show only if [rows are compared](../docs/guides/debezium.md#comparing-rows).

It stops at these events:

| cause | what to do |
|---|---|
| a column with no default is not sent, as for a type that Debezium does not know | leave it out of the table, or accept NULL with `partial = 'replace'` |
| an event lacks an added column, and the database is not known to lack it too | the same |
| without `database`, a deleted key has a zero or a default, which may stand for a key that was not sent | give `database` |
| without `database`, a row leaves a key that its own transaction has given out, as under a deferrable key | give `database` |
| a `truncate` meets several partitions or a revision column | delete the rows yourself, and set `start_offsets`. With revisions that may start again, create the table and the source anew instead |
| Debezium begins another snapshot, so deletes are missing | delete the rows that have gone, and set `start_offsets`. With a full snapshot, one partition and no revision column, you can just empty the table |

A table equals its topic. What the connector never sent, or sent wrongly under earlier settings, shows only in a comparison with the database's rows.
A source makes one in the background when it is created, after each `accept_table`, and after most kinds of `ALTER TABLE` or a `GRANT` there. For a partitioned table, it also looks for rows that the database lacks, at each start and after any partition has gone.
At a row that differs, it shows as `stalled` and reads on. Mend the table, and accept it. While it shows as `stalled` for another change, the comparison waits.

- It compares every row and the whole value of every followed column. The table may lack rows that are past its retention, or any rows with a later `start`.
- It works an eleventh of the time at most, and starts again with its reader, so a large table takes long.
- It needs `connector`, `database`, the example's heartbeat, and the right to select all rows.
- It cannot compare a column that has a form of Debezium's own, such as a point, a `tstzrange`, or an array of dates in `JSONB`, or a row of over 16 MB. While a comparison cannot be made, the source shows as `stalled` and reads on.

- **With no schema**, an ambiguous value is rejected until you set `timestamps`, or `decimals` to `base64` (mode `precise`, with the database's scales) or `text` (mode `string`). Name the column in `timestamps` for times from 1968 to 1977 under `micros`, outside 1800 to 2199 under `millis`, and intervals up to 86.4 s.

- **A delete** has the revision in `before`, if that was sent, and otherwise takes the row that it finds. With no schema, a revision that differs from the stored one stalls the source.
- **A key that is inserted again** may start at any revision. If it has moved between partitions, and its revisions contradict its timestamps, the source [stalls](../docs/guides/kafka.md#order).

## [Sinks](../docs/guides/sinks.md)

A sink with `snapshot = 'false'` also stalls if the changes since its last version are [no longer kept](../docs/guides/clients.md#subscriptions), or if it was behind when its view got other columns, or when a column's name passed to another. `ALTER SINK s SET (accept_gap = 'true')` has it go on from a snapshot.
One that was not behind goes on by itself, with a snapshot of the very version of the view's new columns. The next migration or replace waits up to 30 s for that.
It also goes on at an upgrade from format 7 or earlier, with a snapshot of its rebuilt view, unless it was paused or stalled, or the view's tables changed in more than one version between its `last_version` and that snapshot, or in any if the view reads `now()`.
An idle sink saves its position every 10 s, so stop the writers at least that long before the nodes.
Expiries alone do not count if they can only take rows from the view, as with filters, inner joins and [short windows](../docs/reference/tables.md#windows-leave-whole). What time alone did comes in that snapshot, as [after any outage](../docs/reference/now.md#the-time-of-a-version).

A sink resumes after its last committed version, also across a replace. It writes a new snapshot if the changes since are no longer kept, the columns or key change, Kafka has lost its last records, a record was too large,
or it resumes with over 100 different standalone errors. It then reads its topic, and adds a tombstone for each key that has gone. A consumer misses the versions in between, since history is bounded and the sink could otherwise only stall. Its copy ends right.
With `snapshot = 'false'`, the changes up to a snapshot come before it, in the new form, or the sink stalls until you accept the gap. Records that Kafka has lost are such a gap.
The topic's keys wait on the node's disk if they outgrow a sixth of its heap.

If the key's columns have changed, the old keys' tombstones come first. A consumer could take some old keys for new ones: those that share a column with the new key, in any spelling, but have other columns, another order or another type.
Such keys stall the sink if the topic has several partitions. Undo the change, or create the sink again with a new topic.

Each write must change only the rows that it names. So `CREATE SINK` refuses these targets with `42809`. If one comes about later, the sink stalls before its next write, and keeps its position.

| refused | do this instead |
|---|---|
| a view, or a foreign table | give the sink a table, and put the view over that |
| a table with a rule | drop the rule |
| a foreign key to or from the table with `CASCADE`, `SET NULL` or `SET DEFAULT` | drop the constraint, and join by key |

A foreign key with no action may stay. The sink stalls for as long as it would be broken, and takes a snapshot whenever the order of single changes breaks it.

- Nobody else should write to the relation's columns there. A trigger that changes them, or skips a write, stalls the sink.
- In a table with triggers, each written row is read back. If a trigger writes to the table itself, each delivery takes a snapshot, so fill your own columns in a `BEFORE` trigger.
- If the sink finds a row missing, or the table truncated or rewritten, it takes a new snapshot. So it does when the columns change, or the changes since its version are [no longer kept](../docs/guides/clients.md#subscriptions).
- A new snapshot goes to a temporary table, and only the difference is written to your table. A user without the right `TEMPORARY` deletes and inserts all rows instead.
- Updates that swap or shift a unique value take a new snapshot. Unless the constraint is `DEFERRABLE`, that deletes and inserts the changed rows.
- In both cases the sink stalls instead if a trigger would see those deletes, or the rows have values in columns that the relation lacks. Grant the right, or make the constraint `DEFERRABLE`.
- A row with no key has no identity, so its update is always a delete and an insert.
- When the relation gains a column, the sink stalls until the table has it too. A column that the relation loses is set to its default.
- A column may have another type there. A value that it would round or change stalls the sink until you alter the column.
- A row that the table refuses stalls it until the row is right. Each try then takes a snapshot.
- A row that is in error in the view is left out of the table until it is right, and the others go on. `last_error` in `dunlin.sinks` says so, and `error_rows` in `dunlin.queries` counts them. If the table has columns of its own, or a trigger would see the delete, the sink stalls instead.
- A delivery that takes over 5 s is watched from a second connection. It shows as a stall if it waits for a lock, and starts over after about 35 s of silence.

## [Following PostgreSQL](../docs/guides/postgresql.md)

These need only `REFRESH PUBLICATION`:

- A partition was dropped, detached, attached with rows, or truncated by itself.
- A table was dropped or renamed, or the publication was altered.
- A primary key was made anew, or a column's type or a composite type was altered.
- An enum's label was renamed, or an enum inside a composite or range type gained one.
- Rows were changed while their table was unlogged.
- The slot is gone, has lost its WAL, or is past the saved position. It is also missing if a node failed at the very end of `CREATE SUBSCRIPTION` or a refresh.
- The database has failed over, is another system, or was put back to a copy with other transactions.

PostgreSQL sends nothing for a change of schema, so the subscription reads the catalog every 2 s, and checks it before each commit. A migration that waits for a synchronous standby is awaited.

A partitioned table, and one that the publication does not name, as under `FOR ALL TABLES`, can be made unlogged. So when one is truncated or rewritten, all its rows are read from the database and compared.
So are those of a table that gains a partition with rows, or a column after a dropped one. If they have changed since, the transactions up to that read show in one version.
A `TRUNCATE` or `ALTER TABLE` of these tables waits for the read. If 20 tries in a row decide nothing, the subscription stalls until one does.

Two changes leave no trace in the catalog: a partition's truncate in the transaction that made it or truncated its table, and the rename of a new enum label. So rows that may be affected are looked up in the database.
If they have changed again, the transactions up to that lookup show in one version. Over 131,072 such rows for each GiB of heap, or 262,144 in all, stall the subscription.

## [SQL clients](../docs/guides/clients.md)

Single-row `INSERT`s that are sent without waiting, as by a JDBC batch or `executemany`, run as one write. That excludes those with `RETURNING`, a `write_id`, a `WHERE` or parameter in `ON CONFLICT`, or a revision column.
`psql -f` and `dunlin sql -f` wait for each answer.

For thousands of such subscribers, give each condition a column with `=` or `IN`. A node then reads each change once, and passes it only to those whose value it has. It tests any other condition on every change, for each subscriber.
Snapshots that are asked for together share one read, if their conditions have nothing but `=` and `IN`. A user who may not read a view's tables gets her snapshot from all of its rows, if any of them [could fail](../docs/reference/sql.md#errors-in-a-query).

| `query` | the view was replaced or rebuilt. This includes all that it missed while suspended, except, after a large expiry, the expired rows that show their event time or window. If it missed only expiry, the cause is `expiry` |

So if an expiry is so large that its view is rebuilt, and the view's tables are written meanwhile, expired rows may come as `delete` with the cause `query`. A rebuild gives one difference for both, and a group may have lost a row to each.
The same holds if that view reads `now()`, or the subscriber's node restarts. More memory makes such rebuilds rarer.

A resume has the columns that the view had at its version. It gets every version up to a replace with other columns, and then `42804`. It gets `72000` instead if:

- the driver has the statement described before it sends the version, as asyncpg does for `AFTER $1`. Write the version into the text;
- the user may not read the view's tables, and the old view joins or groups rows that could be [in error](../docs/reference/sql.md#errors-in-a-query);
- a rebuild or a [large difference](../docs/guides/changing-views.md#large-differences) lies in between;
- 1,024 relations have been dropped or given other columns since, or the plans of such views exceed 16 MiB.

## [Transactions](../docs/guides/transactions.md)

- A deferred view is computed from its query when the session reads it. `SUBSCRIBE` to it, or to a table with a deferred column, fails with `0A000`.
- Another session's definition waits while an uncommitted relation is in its way, until `statement_timeout`. A transaction that has itself created a relation gives up after about 5 s, with `40P01`.
- If another session makes one of the definitions impossible, the next statement or the `COMMIT` fails. That is `40001` if one of its names has come to stand for another object, or for none, or was free and is taken.
- A transaction may read a table, by a query, an `UPDATE` or `RETURNING`, then write, and also drop that table, a column that it read or a source of that table, or give such a table's or column's name to another. Its `COMMIT` gets `40001` if others have written to the table since the read, and may after a failover.
  If it succeeds, the writes that were on their way to what it dropped are refused. So drop a busy source in a transaction of its own.
- While a `COMMIT` adds a column, another `ADD COLUMN` to that table waits, and a large write to it gets `40001`. If it also backfills a view over that table, it takes turns with other backfills.

A lone `DELETE` or `TRUNCATE` whose keys do not fit stages its `WHERE` instead, and deletes the rows that matched when that began. With an idempotency key it still needs 16 bytes a row. It fails with `53100` if it has `RETURNING`, or if
its `WHERE` does more than compare the row's own columns, compute with fixed-size numbers and times, and measure, cut, trim or change the case of text. `LIKE`, `ILIKE`, `strpos`, `split_part`, `->`, `->>` and `?` work with a constant of up to 100 characters.

## [Idempotent writes](../docs/guides/idempotent-writes.md)

  One with parameters gets `40003` instead if the key is from before format 8, or of a transaction of over 32 different writes.

A repeat gets the first answer even if its rows have changed since, a relation that it reads has been dropped, or its columns or functions have been renamed, dropped or replaced. It leaves alone rows that have come to match its `WHERE`.
Its `RETURNING` has the time, the zone and the settings of the first try. If that try saved nothing, a lone write whose `RETURNING` computes anything is saved with those too, so that its rows and its answer agree.
Class `53` and `57P03` speak only of that try. If the first answer cannot be given, the repeat gets `40003` with the cause:

- Its table was dropped or renamed or its privilege revoked, or it timed out.
- It is refused for lack of room, as on full disks, after an earlier try has taken its key. That try may have been refused too.
- It no longer fits its table, and is a `COPY`, a `POST`, a lone write that lists over 1,000 rows, or from before format 8.
- A parameter is now inferred to have another type, or its `RETURNING` now has other names, or types that cannot take the first values. `RETURNING *` also gives a column that was added since.
- Its `RETURNING` is over 4 KiB, or late in a very long transaction, and now has other columns, functions or types. In a transaction, another time, zone or setting counts too.
- It returns rows, and its key is from before format 8. The write is saved, so read the rows from the table.
- It was restored from a backup, and its `RETURNING` meant something else at a repeat before the backup.
- It is a transaction, and a statement with no saved answer, such as a read, now fails.
- Its primary keys come from the time, and now differ. `now()` itself as a key is refused with `0A000`.
- It is an unfinished `INSERT ... SELECT` whose query now gives other rows. It adds none, and gets `22023` if nothing was saved.

A transaction under a key that format 5 has used gets `72000`, as does any write under one of format 4. Look at the tables for what the first try did.

A key that is set in a request of its own travels as a suffix of the reported `DateStyle`, which PgBouncer restores for each client. So:

- A pooler that does not restore `DateStyle` would give the key to another client.
- A key of over about 65 bytes does not fit. If its connection has changed hands, the next statement fails with `0A000`.
- On any connection, setting `DateStyle` in a later request, outside a block, clears a waiting key with a warning.

## [Creating and changing views](../docs/guides/changing-views.md)

In a transaction, the new query is judged with that transaction's writes. If it is past the [limits of a one-off query](../docs/reference/limits.md#one-off-queries) even in slices of its key, the commit gets `54000`: commit the rows and the replace apart.
Run the new query as a `SELECT` to find the cause.

A difference of over a sixth of a heap, or one after a rebuild, comes later: the subscriber's node computes it on its disk, which needs room for both results. For that, the shards keep the rows of a subscribed view's last four
query versions for as long as its changes, unless a disk is full.

If a subscribed view shares its last operator, as when only `HAVING` changes, the replace first copies its rows, which takes time and disk. If that copy runs out of memory or disk, or the first subscriber comes just before the switch,
a large difference ends the subscription with `72000`.

## [Migrations](../docs/guides/migrations.md)

A view whose text does not fit the new type gives `2BP01`. A migration also waits for other backfills over its relation, and its backfill starts over if a materialized view that it rebuilds is created, replaced or dropped meanwhile.
If new views keep getting in its way, further ones over that relation wait until it ends. The same goes for a replace.

| a Java `TableWriter` | carries on with the columns that it knew, through 32 migrations. Its values for a dropped column are ignored. If the transaction that dropped it had copied its values, the writer gets `40001`, and a new one is needed |
| a `COPY`, `POST` or transaction | gets `40001` if it has values for a column that has been dropped since it began. If the transaction that dropped it had copied its values, any new row counts, even with the column's default |
| a source | follows a renamed table. Fields go to columns by their new names, so give it [`paths`](../docs/guides/kafka.md#nested-fields) first if the records keep an old one. Otherwise it stalls at such a record. A dropped column's `paths` and `timestamps` go to the column that takes its name, [unless that may have a field of its own](../docs/guides/kafka.md#fields-and-values) |

## [Size a cluster](../docs/operations/size.md)

| unanswered writes | 1/16, up to 128 MiB | `53000` |
| writes whose results are not out | 1/128 | writes wait |
| recent changes | 1/8 | writes wait |
| rows of `RETURNING` | 1/12 | `53200` |
| one-off queries | 1/4, and 1/16 more for those under 1 MiB | `53200` |
| shards' answers to reads | 1/6 | `53200` |
| sessions' statements and results, and the rows that an `INSERT ... SELECT` has found | 1/3 | `53200` |
| definitions | 1/5 | `54000` |
| changes that subscribers have not read | 1/8, up to 64 MiB each | the slowest gets `53000` |
| rows that subscribers' `WHERE` keeps | 1/8, up to 16 MiB each | the larger ones get `53200` first |
| recent changes, at which filtered subscribers can resume together | 1/24, up to a minute | an earlier resume fetches them from the shards |
| rows that those have not read | 1/24, up to 4 MiB each | it fetches them again, at its own pace |
| clients' unread bytes | 1/16 | the node stops reading |
| messages for peers | 1/4 | they are dropped and sent again |

## [Monitor a cluster](../docs/operations/monitor.md)

The SQL editor repeats a `SELECT` every second unless it cancels a statement, and shows 200 of its first 2,000 rows. `SUBSCRIBE name` shows every change, but holds in the browser all rows that meet its `WHERE`. A hidden tab gives up its connection and catches up when it is shown, since a browser allows six to a node. It starts over, within about 8 s, if the name or its columns come to mean something else. Each run is its own session and transaction.
A result is marked `stale` when its node has been silent for about 5 s.

## [Secure a cluster](../docs/operations/secure.md)

A connection has 10 s to log in. A node holds 1,024 such connections, and then closes the oldest from the busiest address.
After ten wrong passwords for a user from one address, it checks one a second, and a login that has waited 5 s gets `53300`. The right password of `admin` never waits.

- Her subscription goes on with the other rows, also when a `HAVING` fails. It ends only if the view joins, groups or ranks rows *after* a condition that can fail, since the row that went missing would tell a hidden key. Guard such a condition with `CASE`, or [leave errors out](../docs/reference/sql.md#leaving-errors-out). A resume from before a replace of a view that format 8 defined also ends at a row in error.

## [Recover from failures](../docs/operations/recover.md)

It also returns if another node fails and the cluster cannot do without it. While that may happen, the others keep their unsaved changes within its room, which can slow a large load.
If its disk runs out all the same, it only votes: the last version can be read, and writes get `57P03` until it has room or the other is back.

## [SQL](../docs/reference/sql.md)

A select list, `WHERE` or series keeps that order. An inner join keeps that of its first ordered side, and a left or right join that of its outer side. `GROUP BY` and `DISTINCT` keep its leading terms that are grouped by.
A window function sorts by its window first, and `UNION ALL` gives its parts in turn. A full join or another set operation loses it.

`VALUES` and series such as `unnest` give their rows in the order that is written, until a join, and each row's series stays together. Ties that remain, and those in a `RANGE` frame with an offset, are broken by the rows' values, so every node gets the same rows.

As in PostgreSQL, only `ORDER BY` promises an order in any case. A materialized view without one does not keep that of its series, so sort by the number that `WITH ORDINALITY` gives. The parts of a `UNION ALL` come mixed if it is so large that it spills to disk.

A materialized view stores what it is sorted by, and each read sorts its rows in memory. So is a series that a left join or a subquery follows. To read a large result of either in any order, write `ORDER BY NULL::int`. Subscribers and sinks get changes in no order.

A row whose key is an error might belong to any key. So a read of one key fails too, unless another column rules that row out. A constant, such as a rule's name in a union, can. Above a top-N of groups, only a column of its partition can.
For a user who may not read a view's tables, no column may do so, and [an error can end her subscription](../docs/operations/secure.md#rows-in-error).

As in PostgreSQL, the order of work is not fixed, so a query may fail on a row that PostgreSQL never reaches, or the reverse.
A failed join key is an error even while the other side is empty, and an error anywhere in a view's row fails a read of its
other columns. To guard an expression, use `CASE`, or another part of the same `WHERE` or `ON`: `x <> 0 AND k = 6 / x`. A `CASE`
also guards a subquery, unless that has an `OFFSET`, is tied to the outer row by other than equalities, or fails on its own side
of such an equality.

## [Tables](../docs/reference/tables.md)

It lags by about a second under load, and while no row is due by up to a sixteenth of the retention or about a minute, whichever is less.

Rows leave oldest first. A backlog leaves in steps of 4,000 to 65,000 rows a shard, as large as other results can bear, and can be read and changed until then. Over about 32,000 rows or 16 MB of one shard with the very same time leave over several versions.

The horizon stands still unless a majority of the members serves clients, and while a large write changes stored rows. After 10 s of that, new large writes wait for expiry. A row that expires while a large write inserts it never shows.
A longer retention renews no row that has passed the shorter one, so the horizon stays until the time has caught up. `RESET (retention)` or another `event_time` removes it, so rows of any age can be loaded again. One that wrong clocks had put in the future is removed once they are right.

A *window* is `date_trunc` or `date_bin` with constant arguments, a cast to `date`, or a bound of `TUMBLE` or `HOP`, with any origin, zone, precision or constant shift, also within a SQL function. It is *short* if it is at most a quarter of the retention.
The group may be of `GROUP BY`, `DISTINCT` or a set operation, and its shortest window counts. Below it there may be filters, projections, other groups, set operations whose parts take the time from that table, and joins or as-of joins to tables with no retention.
If such parts shift the time differently, a window reaches over them all: that of each day with the day before is two days long.

If a subquery's input has changed meanwhile, the statement reads again, and from its fourth try makes other writers of its rows wait. After 20 tries it fails with `40001`, or under a `write_id` with `40003`.

## [The Java client](../docs/reference/java-client.md)

A client spreads its calls over the ready nodes. It learns of further members, up to 32, and never uses a node of another cluster. A node that is not ready, or has been silent for half of `silenceMax`, gets new calls only if no other can.
A node that stays silent even to a ping has *stalled*, after `stallMax`. It then gets no new calls, and its unanswered writes go to a second node too, where they count once.
Its other open calls move after `silenceMax` at the latest. `client.addresses()` lists the known nodes, the healthiest first.

The client finds a refused row by sending its write again in halves. Such a search is no outage, so while one gets answers, the deadlines of its rows and of all waiting ones start again.

## [Performance](../docs/performance.md)

[A run in real time](a-long-run-in-real-time.md) held 10,000 events/s on five cores for 92 minutes, through seven faults. Memory was level, and so was the disk once rows expired. Its generator then ran out of heap, so its answers are unchecked.
Six real hours were not run. At 1.5 million events/s they are 32 billion payments, which in proportion need 13 TB.
