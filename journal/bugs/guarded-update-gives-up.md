# A lone `UPDATE` with a subquery gives up on a busy row

**Found by** an independent tester (a model) of the fix for [guarded updates](guarded-update-overdraws.md).

**How it showed.** Three sessions kept crediting one account. A debit whose subquery read the balance got `40001` after 20 searches. One that was taken in pages got it after the first.

**Cause.** A search takes an epoch, and the row always changed within that.

**Fix.** From the fourth try on, every other try first holds the rows through a [stage](../staged-writes.md), and then searches. It is then saved as any other write, in one version, and its trial passes its own hold. Pages are held from their second try on.
Under a name, a conflict of a search is not logged, since the shards would give that refusal to each later try too. So such a statement no longer runs as a transaction, and gets `40003` if it gives up.

At first the held write went through its stage. That [showed several rows in part](held-update-shows-in-part.md), and [told a late version](held-update-tells-a-late-version.md). Moving a small stage in one epoch would have mended only the first.

**Tests.** `GuardedWritesTest.aSubqueryOfABusyColumnGetsThrough`, `severalRowsWithASubqueryOfABusyColumnChangeInOneVersion` and `LargeWritesTest.pagesWhoseSubqueryIsOutdatedAreReadAgain`.

**Cost.** Such a try takes two definitions, and the rows' other writers wait for it. Not measured.
