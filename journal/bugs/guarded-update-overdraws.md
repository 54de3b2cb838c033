# An `UPDATE` whose condition has a join or a subquery overdraws in a race

**Found by** two independent testers (models), of the write path and of the limits that the docs admitted.

**How it showed.** Six sessions each debited 100 from a balance of 100 under `WHERE t.n >= v.amount`. All succeeded. So it went with a scalar subquery, with `EXISTS` and in a block.

**Cause.** A key's owner checked only the conjuncts that read nothing but the row. The others were checked in the search, at an older version.

**Fix.** The owner gets every conjunct that reads a column which can change, with the joined values as arguments. A `DELETE` can now carry those too. An owner cannot run a subquery, so it is also sent the columns that one was computed from, and fails the write if they differ. The session then searches again. That covers `SET` as well.

**Tests.** `GuardedWritesTest`.

**Cost.** Arguments make such writes larger. A `DELETE` with arguments is a new kind of logged mutation, with tag 24, and there is one new mark of error. Under a name, or if it is taken in pages, a write whose subquery is outdated gets `40001`. Not measured.

**Wrong guess.** At first a conjunct with a subquery beside an `OR` required all its columns to be unchanged, since the subquery might fail for a row that does not need it. A tester of the fix showed that a bulk `UPDATE` then failed beside a few other writes a second. Now only a row whose subquery did fail must be unchanged.
The same tester starved an `EXISTS` on a busy row, and saw a named write refused for ever. So an `EXISTS` that finds one row by a key is now a test of that row's values, other searches end after 20 tries, and such a named write runs as a transaction, whose conflict does not use up its name.
