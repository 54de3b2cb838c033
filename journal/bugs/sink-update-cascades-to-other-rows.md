# A sink's update cascaded to other rows

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A relation with no key went to a table that refers to itself with `ON DELETE CASCADE`. One `UPDATE` of a parent removed its children there, and the sink showed as running. `5074c773` has it too.

**Cause.** With no key, an update is a delete and an insert. The sink wrote it so, also in a refill.

**Fix.** If a foreign key acts on deletes from the table, a delete and an insert with the same values in the columns that it refers to become one `UPDATE`. Those columns are unique there, and a refill matches rows by them too.
Pairs are found within one part, so a version in several parts that deletes and inserts is delivered by a refill. A delete finds no row while another row of the table refers to it. A refill then succeeds, or stalls with the cause.

**What failed.** The first fix paired rows by the sink's `key`. A tester of it (a model) showed that this need not be unique: a refill shuffled rows, and a new row inherited another's notes.
It also forced a refill at any version with a delete and an insert if the table referred to itself by other columns, which stalled some sinks for good. And it missed a view's key that changes, and a parent that is deleted in a version of its own.

A tester (a model) of the second fix found two more wrong results. A refill took all NULLs of a referred column for one row's, and a pair by one foreign key changed the columns of another.
Rows are now paired by all referred columns together, and a refill goes by them only if some foreign key refers to no nullable one.

**Test.** Three cases of `SinksBeyondKafkaTest`, from `anUpdateOfARowWithNoKeyDoesNotCascade`. In `fixed/`, `test_refill_shuffles_rows_with_a_null.py` and `test_new_row_inherits_by_a_second_foreign_key.py`. The fall-back for a version in parts has no test.

**Cost.** Those refills, and the two stalls below, which `5074c773` did not have. They were kept, since it lost rows in silence there or in the same tables.

## What is left

- `keyless_ranks_stall_a_sink`: pairs are updated one by one, so they cannot shift a unique value.
- `sink_stalls_when_a_boss_leaves`: a delete is judged before the version's other changes.
- `sink_cascades_by_other_ways`: only a table's direct references to itself are seen, and a refill prefers the relation's key.
- `keyless_update_cascades_from_a_serial`: no pair is found by a column that the relation lacks. Pairing by `key` was the attempt at that.
