# A sink's update cascaded to other rows

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A relation with no key went to a table that refers to itself with `ON DELETE CASCADE`. One `UPDATE` of a parent removed its children there, and the sink showed as running. `5074c773` has it too.

**Cause.** With no key, an update is a delete and an insert. The sink wrote it so, also in a refill.

**Fix.** If a foreign key acts on deletes from the table, a delete and an insert with the same values in the columns that it refers to become one `UPDATE`. Those columns are unique there, and a refill matches rows by them too.
Pairs are found within one part, so a version in several parts that deletes and inserts is delivered by a refill. A delete finds no row while another row of the table refers to it. A refill then succeeds, or stalls with the cause.

**What failed.** The first fix paired rows by the sink's `key`. A tester of it (a model) showed that this need not be unique: a refill shuffled rows, and a new row inherited another's notes.
It also forced a refill at any version with a delete and an insert if the table referred to itself by other columns, which stalled some sinks for good. And it missed a view's key that changes, and a parent that is deleted in a version of its own.

A tester (a model) of the second fix found two more wrong results. A refill took all NULLs of a referred column for one row's, and a pair by one foreign key changed the columns of another.
Rows are now paired by all referred columns together, if some foreign key's columns have no NULL.

Testers (models) of the third fix found two stalls that `5074c773` did not have: a parent that left with or before its children, and ranks that shifted though no row referred to them.
They also found a cascade that came back by a second table, and a refill that cascaded from a row whose key had changed. The sink had judged by the foreign keys that exist, and row by row. The fourth fix judges by what happens:

- `ChangedRows` reads the transaction's own statistics. Rows that cannot be updated are deleted and inserted, and that is undone if another table lost or changed a row. The same count shows a cascade that comes back.
  Querying the referring tables was rejected: it needs a right, and row security could hide a row.
- A delete that a child blocks is tried again after the version's updates.
- If a refill of a table that refers to itself is refused, it deletes, updates and inserts in one statement. Foreign keys act only at its end.
- A refill matches rows as a version does: by the key, and what is left by the referred columns.

An independent tester (a model) of the connectors found four more in the third fix, which the fourth also mends. A NULL in one referred column let an update cascade from another.
A referred column that merely allowed NULL let a refill or a large version cascade. A refill stalled at a reused unique value under a plain foreign key to its own table, and under a deferred one from another.

**Test.** `SinksBeyondKafkaTest`, from `anUpdateOfARowWithNoKeyDoesNotCascade` to `aNullInOneReferredColumnLetsNoUpdateCascadeFromAnother`, and `withNoTemporaryTablesAForeignKeyStallsItOnlyWhileARowRefers`. In `fixed/`, `test_refill_shuffles_rows_with_a_null.py` and `test_new_row_inherits_by_a_second_foreign_key.py`.
A seeded comparison with PostgreSQL 15, which is not kept, ran 600 versions through 72 sinks. It varied keys, actions, rights, views, partitions and forced refills, and checked the rows, the rows that refer to them, and that each stall was one of those below.

**Cost.** Those refills, and one for each version that shifts a unique value. One more round trip for a version that deletes from a table which refers to itself. The sink's transactions turn `jit` off.

## What was left

- `keyless_ranks_stall_a_sink`: if a row refers to one of the changed rows, they cannot be deleted. A swap then has no way at all, and a shift would need its updates in order. `5074c773` lost the referring rows.
  In a table that refers to itself and has columns of its own, a child counts as such a row.
- `sink_stalls_when_a_boss_leaves`: a blocked delete gets 32 passes and 4 MiB of statements, and waits for the updates. A ring of parents, or a child that takes its parent's unique value, needs a refill, and that may need `TEMPORARY`.
- `keyless_update_cascades_from_a_serial`: no pair is found by a column that the relation lacks. Pairing by `key` was the attempt at that.
  With `key = 'card'`, a correction of one alert and its replacement by another are the same delete and insert. One must keep the notes and the other must not, so no rule is right for both. A stall would stop the second, which works today.

**Closed** by [a rule for targets](../sink-targets.md), which refuses this set-up. The code and the tests named above went with it.
