# A subscription refused arrays

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** An array column failed `CREATE SUBSCRIPTION`, or stalled it when added.

**Cause.** `ColumnTypes` lacked the arrays' oids.

**Fix.** An array fits if its elements do. A value with several dimensions or other bounds stalls it, and needs `TEXT`.

**Test.** `SubscriptionTest.arraysArriveAndThoseThatDunlinLacksStallIt`.

**Cost.** None.

A second tester (a model) saw `char(5)[]` accepted into `char(2)[]`, where it lost its padding. That is refused now, as `SubscriptionTest.aTableThatCannotBeFollowedIsRefused` shows.
