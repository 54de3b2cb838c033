# One run with fast clocks blinds all views that read `now()`

**Found by** an independent tester (a model) of the limits that the manual admitted.

**How it showed.** Two of three nodes ran a year ahead for some seconds. With the clocks right again, even a new view of the last hour stayed empty, with no error.

**Cause.** The logged time of versions never went back.

**Open. The attempt, which was undone.** When a majority said that the time was over a minute ahead, a `Clock` record of a new kind set it back. The operators already follow bounds that fall, so the views recovered in one version, and the tester's script passed. Commit bf2a97b7 has it.
But the manual promises that this time never falls, and `TimedViewsTest` checks that. The attempt broke both.

**Left to try.** Suspend such views with the reason, so that no answer is wrong. Let the time start anew only once no view reads it.

**Test.** `fast_clocks_blind_views_for_good`, which is expected to fail.
