# Another column's path hid a renamed column's field

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** With `paths = 'shop: merchant.id'`, a column that was renamed from `merchant` got NULL, with no stall.

**Cause.** Former names were looked for among the unknown fields, and a path makes its first field known.

**Fix.** Such fields are kept for that check.

**Test.** `MigratedSourceTest.anotherColumnsPathDoesNotHideAFormerName`.

**Cost.** None.
