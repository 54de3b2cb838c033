# `?partial=merge` brings back a value of a deleted revision

**Found by** an independent tester (a model) of the drivers.

**How it showed.** One request had a late revision of a deleted key, and then a newer one that left a column out. That got the value of the late one.

**Cause.** Partial rows were laid over each other with no regard to tombstones.

**Fix.** A row that loses to a tombstone, stored or from the same request, is no base for the next. Only from level 6, since old logs must replay as they ran.

**Test.** `HttpTest.aPartialRowTakesNoValueFromADeletedRevision`.

**Cost.** None.
