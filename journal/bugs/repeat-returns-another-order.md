# The repeat of an `INSERT` from a query returns its rows in another order

**Found by** an independent tester (a model) of the fixes of large writes.

**How it showed.** The first answer was 1 to 10. Once the query found other rows, the repeat gave the same ten in the order of their hashes.

**Cause.** The order came from the rows of the present try, and such a repeat sends none. The shards keep the rows that they returned, but not their places.

**Fix.** The first try logs the hashes of its keys with its name, and a repeat sorts by those. The test then showed that the first answer had been in order only by chance: the binder dropped an `ORDER BY` unless it chose between rows of one key. It now keeps it under `RETURNING` too.

**Test.** `RequestsTest.aRepeatWhoseQueryGivesOtherRowsReturnsTheFirstInTheirOrder`, with a key, with none and with a generated one.

**Cost.** 8 bytes for each row of a named `INSERT` from a query that has `RETURNING`, for as long as the name is kept. They have the limit of a named transaction's answers, which is 2 million rows.

**Chosen against.** Giving both answers by hash, which is cheaper. Clients match the rows of `VALUES` by place, also when a subquery is among them.
