# A lone `UPDATE` with a subquery gives up on a busy row

**Found by** an independent tester (a model) of the fix for [guarded updates](guarded-update-overdraws.md).

**How it showed.** Three sessions kept crediting one account. A debit whose subquery read the balance got `40001` after 20 searches. One that was taken in pages got it after the first.

**Cause.** A search takes an epoch, and the row always changed within that.

**Fix.** From the fourth try on, every other try first holds the rows through a [stage](../staged-writes.md), and then searches. Pages are staged, and so can start over.

**Tests.** `GuardedWritesTest.aSubqueryOfABusyColumnGetsThrough` and `LargeWritesTest.pagesWhoseSubqueryIsOutdatedAreReadAgain`.

**Cost.** Such a try takes three definitions, and the rows' other writers wait for it. Not measured.

**Open.** Under a name it runs as a transaction, since a shard would remember its first conflict, and that holds nothing. Pages are not held before their search either, nor are [several rows](held-update-shows-in-part.md).
