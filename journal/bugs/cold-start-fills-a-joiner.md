# A cold start fills a joiner's disk

**Found by** an independent tester (a model) of the last fixes.

**How it showed.** A fourth node had joined with too little disk, so its copies waited. All four were killed and started again. In 4 restarts of 7 the joiner filled its disk and exited with 70, often at each later start too. The others waited for it, and gave `57P03`.

**Cause.** Deltas up to the safe cut wait for room, and later ones do not. After all have restarted, only merged deltas show a safe cut until the engine names it, and that may be far too early, or 0. So the joiner took the history for new deltas.

**Fix.** While a replica knows no safe cut past what merges show, the deltas that it first finds among its peers count as history, but for the last. They are still copied if there is room. Deltas that are saved later never wait, nor does anything change for a shard that is being opened or converted.

| option | outcome |
|---|---|
| Make all new deltas wait until a safe cut is named | Not built. The first cut of a new cluster could never get safe beside a full disk |
| Have the owner say whether the engine has named its safe cut | Not built. It is exact, but changes the wire |

**Tests.** `CheckpointsTest.aCopyOfHistoryStillWaitsForRoomAfterAllRestart` overfilled its disk without the fix. `cutsThatComeTogetherAreStoredWithoutRoomThoughNoneIsSafeYet` guards the limit. With the fix, the tester's case passed 36 restarts of 36.

**Cost.** Before a cluster's first safe cut, or the first after a conversion from format 4, a roster may find two cuts that are not yet stored. A replica with no room for copies then fetches the earlier one only once it has room, and no cut gets safe meanwhile.
An independent tester (a model) of the fix killed a new cluster at its first deltas, with `--checkpoint-millis 10`. In 1 round of 14, no checkpoint followed in the 6 s that were watched. That was not repeated, nor tried without the fix. The fix is kept, since the bug kept a cluster down.

## An attempt at that wait

A test in `CheckpointsTest` showed it: save three cuts with none safe, and then let a roster put a node with no room into the group.
The owner's status was given one more number: where the deltas begin that its engine has saved and that are not safe yet. Replicas took those for new deltas, and that test passed.
But `SmallDiskTest.aFullNodeThatIsTakenBackLeavesRoomForDeletes` then got `53000` in its load. It still failed when the number was sent only until a cut was safe. The cause was not traced, and the change was undone.
