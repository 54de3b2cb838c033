# A sink's update cascades within its table

**Found by** an independent tester (a model) of the fixes to sinks.

**How it showed.** The table refers to itself `ON UPDATE CASCADE`. One version renames a parent from `a` to `old`, and inserts a new `a`. The child has `a` in Dunlin and `old` in PostgreSQL, and the sink shows as running. `5074c773` has it too.

**Cause.** The sink looks only at foreign keys that act on deletes.

**Test.** `update_cascades_within_the_table` and `update_cascades_to_its_own_row`, which are expected to fail.

**Tried, and undone.** A fixer (a model) made an update find no row if it would change a value that a child refers to, so that a refill followed. A second independent tester (a model) showed that this was worse:

- Each ordinary rename of a parent took a refill. That joined later versions into a swap, which reset columns that only PostgreSQL has: `fixed/test_rename_wipes_a_tables_own_columns.py`.
- A name that was used again before the refill stalled the sink: `fixed/test_rename_stalls_when_its_name_is_reused.py`. So did a user with no right to delete, and some triggers.
- It missed a row that refers to its own old value, a generated column, and a cascade that returns by a second table.

Counting the changed rows was weighed too. A trigger that updates the table would then cost a refill at every delivery.

**Closed** by [a rule for targets](../sink-targets.md), which refuses this set-up. The code and the tests named above went with it.
