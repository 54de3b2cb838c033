# A source keeps a row that was deleted, or has aged out

**Found by** an independent tester (a model).

**How it showed.** Each time the source ran on, with no lag.

| record | result |
|---|---|
| a Debezium delete, and then a late copy of the row | the row was back. An old delete also took a newer row |
| a value with `"__deleted": "true"` or `"_op": "delete"` | it was stored as a row |
| a correction to a time outside the retention | it was rejected, and the old row kept counting |

**Cause.** A delete was built from its key alone. Unknown fields were dropped unread. The age was checked like a constraint.

**Fix.** A delete has the revision of its old row. `Operation` reads the markers of HTTP, of sinks and of Debezium's flattening transform. A row that is too old becomes a delete of its key at its own revision, with a reject.
All three are ordinary logged deletes, so no level was needed. The age is judged as the record is decoded, because a revision of `now()` must be renewed after each delete.

**What else was weighed.** Taking `before`'s revision as it is would have been worse than the bug. Under the default replica identity Debezium puts a zero or the column's default there, and every delete would lose.
`OldRevisions` trusts a value that cannot be such a filler, or a row that is known to be whole. A doubtful one stalls the source only if the two readings differ.

**Tests.** `CorrectionsTest`.

**Left.** With no schema, a revision whose default in the database is not 0, 1 or the table's own passes for a true one.
