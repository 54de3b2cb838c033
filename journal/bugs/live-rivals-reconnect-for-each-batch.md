# Two live sources with no metadata are slower than they were

**Found by** an independent tester (a model) of the clients and connectors. It is open.

**How it showed.** Two Debezium sources with no transaction metadata fed one table, at 100 inserts a second, with no key in common. Rows were 1.16 s old at the median and 1.8 s at most, against 0.16 s and 0.66 s in `5074c773`.
584 sockets had the broker's port, against 43. That was one run each, on crowded cores. No row was lost or wrong.

**Cause.** By reading: such sources take turns, and each first looks at what the other has saved, so that [a moved row is not lost](row-moved-between-two-sources-is-lost.md). `RivalHistory.look` makes a new admin client and consumer for that, for most batches, within the table's turn.

**Fix.** None was tried. The clients could be kept between looks, but their buffers are outside the joint limit of memory, and each reader would hold a pair for each of the other's partitions.

**Test.** None yet. A script that counts new connections was begun, but its control was not seen to pass.

## Closed

From format 9 on, a Debezium source is its table's only source, and the code and tests above are gone. See [Debezium: refuse what cannot be right](../debezium-refusals.md).
