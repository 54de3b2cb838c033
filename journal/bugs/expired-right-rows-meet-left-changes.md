# A join's expired right rows met the left changes of their epoch

**Found by** a random test of pre-aggregated joins under a retention, before any release had expiry by horizons.

**How it showed.** `shops JOIN sales` fed an aggregate whose windows were too long to leave whole. A shop changed its tier in the epoch in which two of its sales expired. The view then had a count of -2 under the old tier, and 2 under the new one.

**Cause.** A join gives its left changes to the right side as it was before the epoch, and its right changes to the left side as it is after. Expired rows were always joined with the version before.
On the right side they so met the left changes too, and nothing took those pairs back.

**Fix.** The epoch's input is stored first, and expired right rows meet the left side as it is after the epoch, like any right change. Nothing else was tried.

**Test.** `PreaggregationTest.everyVersionIsRightWhileSalesExpireAndTheRetentionChanges` failed on its second seed without the fix.
