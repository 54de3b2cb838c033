# Busy sources tear each other's transactions

**Found by** an independent tester (a model) of the fixes of sources.

**How it showed.** Twelve tables caught up at once, and versions had as few as 525 of a transaction's 1,800 rows.

**Cause.** A reader took its transaction for too large whenever the node had no room, though other readers held it.

**Fix.** Only a reader's own bytes make a transaction too large. Readers that find no room form a queue. The first waits with what it holds. The others drop their open transactions, and read them again in their turn, so none waits for another in a ring.
One lock for all open transactions was weighed and not built: a reader that waits 10 s for an end would hold up all others.

**Test.** `DebeziumTransactionsTest.onesThatFitTheMemoryOnlyInTurnStayWhole`.

**Cost.** Crowded readers fetch records more than once. It was not measured.
