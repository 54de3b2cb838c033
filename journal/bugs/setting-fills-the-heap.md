# A setting fills the heap

**Found by** an independent tester (a model) of access.

**How it showed.** An `application_name` of 2 MB was kept once for each savepoint.

**Cause.** Its length had no limit.

**Fix.** It is cut to 63 characters. A duration, the only other value that was kept as written, allows only a few spaces.

**Tests.** `StatementLimitsTest.aSettingIsShort`.

**Cost.** None.
