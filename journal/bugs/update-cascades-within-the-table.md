# A sink's update cascades within its table

**Found by** an independent tester (a model) of the fixes to sinks.

**How it showed.** The table refers to itself `ON UPDATE CASCADE`. One version renames a parent from `a` to `old`, and inserts a new `a`. The child has `a` in Dunlin and `old` in PostgreSQL, and the sink shows as running. `5074c773` has it too.

**Cause.** The sink looked only at foreign keys that act on deletes.

**Fix.** An update finds no row if it would change a value that a child refers to by such a key. A refill then succeeds if the children have changed too, or stalls.
Counting changed rows was rejected: a trigger that updates the table, or `track_counts = off`, would cost a refill at every delivery.

**Test.** `SinksBeyondKafkaTest.anUpdateThatWouldCascadeToAChildThatStaysStallsIt`.

**Cost.** A refill for each version that renames a parent with children. The case above stalls until the child changes, though its data is consistent.

## What is left

`update_cascades_within_the_table`: a user with no `TEMPORARY` gets no such check, since the refill could stall at every ordinary rename, which `5074c773` delivers rightly.
By the code, the check also misses a foreign key on the table under a view, one of a partition's parent, and a child that row security hides.
