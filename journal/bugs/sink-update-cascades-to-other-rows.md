# A sink's update cascaded to other rows

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A relation with no key went to a table that refers to itself with `ON DELETE CASCADE`. One `UPDATE` of a parent removed its children there, and the sink showed as running. `5074c773` has it too.

**Cause.** With no key, an update is a delete and an insert. The sink wrote it so, also in a refill.

**Fix.** If a foreign key acts on deletes from the table, a delete and an insert with the same values in the columns that it refers to become one `UPDATE`. Those columns are unique there, and a refill matches rows by them too.
Pairs are found within one part, so a version in several parts that deletes and inserts is delivered by a refill. A delete finds no row while another row of the table refers to it. A refill then succeeds, or stalls with the cause.

**What failed.** The first fix paired rows by the sink's `key`. A tester of it (a model) showed that this need not be unique: a refill shuffled rows, and a new row inherited another's notes.
It also forced a refill at any version with a delete and an insert if the table referred to itself by other columns, which stalled some sinks for good. And it missed a view's key that changes, and a parent that is deleted in a version of its own.

**Test.** Three cases of `SinksBeyondKafkaTest`, from `anUpdateOfARowWithNoKeyDoesNotCascade`. The fall-back for a version in parts has no test.

**Cost.** Those refills. Paired rows that swap or shift a unique value stall the sink, where their deletes used to cascade.
Only the first such foreign key counts. One that refers to a column which the relation lacks still sees a keyless update as a delete: the known issue `keyless_update_cascades_from_a_serial`. Pairing by `key` was the attempt at that.
