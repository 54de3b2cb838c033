# A slow subscriber crosses a swap of names if the old relation is then dropped

**Found by** an independent tester (a model) of [the fix for swaps](resume-crosses-a-swap-of-names.md).

**How it showed.** A cursor that was behind got the old view's versions from after the swap, and then `42P01`. Its resume from there was accepted on the new view.

**Cause.** I had exempted dropped relations from the check of names, so that they could give their last versions.

**Fix.** The check goes by the version that is given. One passes if the relation had the name in it.

**Test.** `SubscriberMigrationsTest`, seen to fail.

**Cost.** None.
