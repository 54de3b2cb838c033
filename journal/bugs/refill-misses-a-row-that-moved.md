# A refill missed a row that another transaction had just updated

**Found by** an independent tester (a model) of the fixes to sinks, with a foreign key's `SET NULL`. A fixer (a model) then showed it with a plain `UPDATE`.

**How it showed.** A column that only PostgreSQL has was set while a refill ran. That row kept its old values, and the sink showed as running.

**Cause.** A refill notes the `ctid` of each row that differs. An update gives the row another, so the refill's statements found nothing there.

**Fix.** It locks the rows that differ before it writes. If any has moved, it finds the difference again. After ten tries it fails with `40001`, and so does not go on with a wrong copy.

**Test.** `testing/known-issues/fixed/test_refill_misses_a_row_that_moved.py`. It failed without the fix. No tester has tried the fix.

**Cost.** One more statement and a count for each refill, and a lock on each row that it would change anyway. It was not measured.
By reading, a refill now fails where row security lets the sink delete a row that is gone, but not update it, since the lock passes over such a row. Locking only the rows that change would miss a moved row that must go.
