# A sink's refill loses rows of a table that refers to itself

**Found by** an independent tester (a model) of [the fix for refills](sink-refill-deletes-referring-rows.md), which caused it.

**How it showed.** A row got another parent, and its old one was deleted. After the next refill, PostgreSQL lacked it and its children, and the sink showed as running.

**Cause.** The refill deleted first, which cascaded to rows that it meant to update.

**Fix.** In such a table it inserts, updates and then deletes. It compares again, and stalls if a difference is left.

**Test.** `SinksBeyondKafkaTest.aRefillMovesARowToItsNewParentBeforeItDeletesTheOld`. Only the tester's script was run before the fix.

**Cost.** A second comparison for such tables.
