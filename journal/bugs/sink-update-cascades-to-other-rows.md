# A sink's update cascaded to other rows

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A relation with no key went to a table that refers to itself with `ON DELETE CASCADE`. One `UPDATE` of a parent removed its children there, and the sink showed as running. `5074c773` has it too.

**Cause.** With no key, an update is a delete and an insert. The sink wrote it so, also in a refill.

**Fix.** If a foreign key acts on deletes from the table, a delete and an insert with the same `key` become one `UPDATE`, and a refill matches rows by `key`. A version with both that cannot be paired is delivered by a refill: one in several parts, or one for a table that refers to itself by other columns.

**Test.** `SinksBeyondKafkaTest.anUpdateOfARowWithNoKeyDoesNotCascade`. The fall-back to a refill has no test.

**Cost.** Those refills. Rows with no key that swap a unique value now stall a sink to such a table.
