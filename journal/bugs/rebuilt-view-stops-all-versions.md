# A rebuilt view stops all versions

**How it showed.** After `RESET (retention)` under subscribed windows, no version finished again, also after a restart. Seed 9 of `--windows` and an independent tester (a model) both met it.

**Cause.** A shard's stages wait for each other only at a plan with other operators. A rebuilt view that takes over from frozen rows changes none. So its stage could finish that epoch
before the comparison of the two versions had begun, and the comparison then waited for that stage for ever. By the code, a rebuild after a flood could do the same. That was not tried on a release.

**Fix.** Stages also wait at each epoch that compares versions.

**Test.** `RetentionTest.aRebuiltViewTakesOverWhileDeeperViewsAreBehind`.
