# A sink's update cascades within its table

**Found by** an independent tester (a model) of the fixes to sinks.

**How it showed.** The table refers to itself `ON UPDATE CASCADE`. One version renames a parent from `a` to `old`, and inserts a new `a`. The child has `a` in Dunlin and `old` in PostgreSQL, and the sink shows as running. `5074c773` has it too.

**Cause.** The sink looks only at foreign keys that act on deletes.

**Test.** `update_cascades_within_the_table`, which is expected to fail.
