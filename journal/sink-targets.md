# What a sink may write to in PostgreSQL

## The problem

A sink promises that its table equals the relation at some version, and that it loses nobody's rows. PostgreSQL can answer one write with others: a foreign key cascades, a rule rewrites, a view's trigger writes elsewhere.
The sink tried to foresee those. It paired deletes with inserts, held deletes back, read the transaction's statistics, and had four ways to refill a table.
[Four rounds of fixes](bugs/sink-update-cascades-to-other-rows.md) each bred rarer bugs, and [a fifth was undone](bugs/update-cascades-within-the-table.md). Four tests still showed a loss, and five a stall.
One of them has no right answer: with no key, the correction of a row and its replacement by another are the same delete and insert, and only one should keep the rows that refer to it.

## The rule

**Each write changes the rows that it names, and no others.**

- `TargetShape` refuses what is not an ordinary table, a rule, and a foreign key with an action, in the table or any of its partitions and heirs. It runs at `CREATE SINK`, and under the lock of each delivery, for which a new rule or foreign key must wait.
  That is why deliveries are `READ COMMITTED` whatever the database's default: an older snapshot would miss a rule that came during the wait.
- A foreign key *from* the table counts too. A delete of its parent would take the sink's rows, and the sink would not know.
- Each statement must change as many rows as it names, and the table must show all of a snapshot's. That [catches triggers and policies](bugs/sink-misses-a-skipped-write.md) without looking at them.

## Options

| option | outcome |
|---|---|
| Foresee `ON UPDATE` actions too | Tried before, and worse: each rename took a refill |
| Refuse every foreign key | Not needed. One that only forbids cannot lose a row, and most schemas have some |
| Write with `session_replication_role = replica` | Not tried. It takes a superuser's grant, and would break the user's constraints silently |
| Refuse triggers too | Rejected. One that stamps a column or notifies is common. One that changes the relation's columns [stalls the sink](bugs/trigger-changes-a-sinks-values.md) |
| Refuse actions, rules and views | Chosen |

Keys that only forbid have no code of their own. A refill deletes, updates and inserts in one statement, at whose end PostgreSQL checks foreign keys, so the order of rows does not matter. Any delivery that a constraint refuses is followed by a refill.
That statement was the last of the four old ways, and could not be the only one while rules and views were allowed. It also mends a stall: rows may now swap a unique value while other rows refer to them.

## What it costs

Sinks to such targets stall at the upgrade until the database is changed. A table that refers to itself, or one with no key that others refer to, pays a refill for changes that the old code put in order. Its first snapshot may fail once, since an empty table is first filled directly.
A refill that follows a failure is one statement of at most 10 minutes, now also for an empty table. No speed was measured.

The sinks' package lost about 500 of its 3,000 lines.
