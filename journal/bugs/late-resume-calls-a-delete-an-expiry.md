# A late resume called a delete an expiry

**Found by** an independent tester (a model) of the core, by reading. Another showed it.

**How it showed.** An expiry flooded a view, and rows were deleted while it was rebuilt. A live subscriber got those as `delete`. One that resumed once the horizon had passed their time got `expire`.

**Cause.** The rows of the rebuild's difference were judged by today's horizon. The fix that carries subscribers across such a flood had brought that.

**Fix.** Each process notes the horizon at each switch of a view. One that has not seen the switch answers `72000` if the horizon has moved since. Keeping past horizons in the catalog would spare that refusal, and was not built.

**Test.** `LargeExpiryTest.aLateResumeCallsNoDeleteOfTheRebuildAnExpiry`, which failed without the fix. The refusal has no test.

**Cost.** A few dozen bytes for each of the last 50,000 replaced views, and that refusal.
