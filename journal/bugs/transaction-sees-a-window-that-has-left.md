# A transaction sees a window that has left

**Found by** an independent tester (a model) of views and expiry.

**How it showed.** After a write, a transaction copied a view of daily totals into an archive. The oldest day was back, and a part of its total replaced the final one.

**Cause.** A transaction computes a view over a changed table from its query, which knew no horizon.

**Fix.** The query gets its windows as the view does, and the read leaves out those below the same floor, by the horizon of its version.

**Test.** `WindowsInTransactionsTest`.

**Cost.** None.
