# The tests that spares, wide logs and late guests changed

An independent tester (a model) read the differences of these tests since `5a00cb2b`, and of every existing test that changed from `9052c5f0f` to `24fa18daa`. It asked whether each is as strict as before, or follows an intended change.
These verdicts come from reading. No test was run against a broken product to confirm them. [An earlier check](changed-tests-for-format-9.md) covers the fixes of losses.

## Looser, and not because of an intended change

**`Format8Test.awaitReplay`** repeats a first read for up to two minutes while it gets "the cluster is behind". All checks of rows are unchanged, and G12 allows that error.
But the test no longer shows that the first read after an upgrade succeeds, and its scenes no longer meet the replay. [The same failure of `Format6Test`](bugs/read-gave-up-behind-an-upgrade.md) was taken for a bug, and the read was made to wait.
That wait needs a view that is being rebuilt, and format 8's views are kept. The guarantees also say that "a read waits while a new owner replays a shard". Either the read should wait here too, or the manual should state the error. The read now waits, and `awaitReplay` is gone.

## Looser, because of an intended change

| test | verdict |
|---|---|
| `EpochCostTest`, 65 messages for 22 | Spares relay each message, and [59 were counted](spares.md). The bound is 10% above that. A node really sends over 2.6 times as many. The row with no guests is unchanged |
| `EpochCostTest`, records divided by keepers | The bound for each logical record is the same. Seven copies for three are now allowed. The bound on syncs is unchanged |
| `ShardModel` | A narrow log still needs all three. A wide one needs its quorum of keepers. The model does not ask that the owner is among them, as the manual says it is |
| `Losses` | It allows two lost folders among all seven keepers, not among the three replicas. So fewer faults are tried, in step with the weaker promise below |
| `Definer` | It checks a guest's catalog after `catchUp`, as statements do, and skips the check on a passing error. An owner's is still taken at once |
| `BusyTopicTest`, and `GrowthTest.aSourceThatIsBehindGoesOnAfterTwoDoublings` | They check the same rows under the same load, but with `accept_partitions`, which turns the checks of order off. With no option and no revisions, a doubling under load may now stall |
| `SinksBeyondKafkaTest`, two stalls at a row in error | Such a row is now left out, as the guide says. A new case checks that, and the stall where a delete would lose more. The case of the foreign key checks the same rows |
| `ClientFaultsTest` | Its old cases turn off the second copy of a stalled write, which is on by default. One new case covers it. None combines it with a paused or cut-off node |
| `SharingTest.buildsThatOverlapShareOneScan` | The same assertions, but only while no feed goes ahead with a cursor of its own |

## As strict or stricter

| test | verdict |
|---|---|
| `LatenessTest` | New since the release. One bound was raised for a time (a follower with a slow CPU, to 160 and 240 ms). Every bound is now at or below its first value |
| `SimulationTest` | The later kinds leave out only `LOSE_QUORUM`, which is new and has its own case. The case of guests demands one more tally |
| `Continuity` | For the exchange it is stricter: a guest's fault is no longer an excuse. For a log, a change of witnesses is a new excuse, as in G19 |
| `GuestsTest` | One case is deleted, which asserted that definitions wait for a guest. `LateGuestsTest.nothingWaitsForItAndItMissesNoDefinitionAndNoSavedWrite` keeps its promises, and demands an exact count |
| `WriteRouteTest`, `Checker` | Only an import changed in the test. With no rosters seen, the checker takes the quorum from the newest. Its check for three disks stands |
| `PlacementTest` | Only its helpers changed. Witnesses report as complete too |
| The other cases of `GrowthTest`, and the moved key of `SourceTest` | Stricter: they demand the stall, and then the same rows |
| `SourceTest`, with `skip_corrections = 'all'` | The same assertions |
| `SavedValuesTest` | Only an inserted value changed, to one that is not refused |
| `LateGuestsTest`'s window | The same bounds, now on the host's messages alone. It had also counted a witness's log |
| `KeptRowsTest`, `StoreHorizonTest`, `TimedViewsTest`, `CheckedRun`, `FakeCluster` | Stricter: more cases, exact rows, and scans that give no more than was asked |
| `test_running_snapshots_lack_a_write.py` | It demands the stated loss again. It also accepts `57P03`, unless its writes were all of one epoch |
| The chaos tests' `rollBackTwo` and old folders | Harder: only a quorum has the last writes, and most old folders look sound |
| `ReservationsTest`, `TroubledClusterTest`, `LargeHistoryTest`, `WideLogsTest`, `UsersTest`, `OperatorViewsTest` | They gained cases, and lost no assertion |
| `BackfillPacerTest`, `WriteBatcherTest`, `HorizonPaceTest`, `KeyByKeyTest`, `MatchedRowsTest`, `StagedRowsTest` | Only signatures changed |

## The reworded promises

The first five are weaker only where logs have witnesses. Those begin by themselves, so an upgraded cluster with guests and nine members can get them unasked.

| promise | verdict |
|---|---|
| Lost folders | **Weaker.** Two among a shard's seven keepers are covered. Before, any number outside its three replicas was covered too, up to half of the members |
| O3, and when a cluster waits | **Weaker.** Four lost keepers stop a shard, though its replicas may be up |
| O4 | **Weaker.** One current replica is no longer enough. It takes the owner or four keepers |
| Stale reads of a shard that waits | **Weaker.** They need its owner, not any complete replica |
| G19 | **Weaker.** A change of witnesses also makes a log recover |
| K2 | Safer for rows, and weaker for progress: a bad record may stall the source |
| K3 | **Weaker in words.** "No gap" now excepts new snapshots. The release's guide to sinks already described those |
| K4 | **Weaker.** The table equals the topic, not the original, and a later comparison finds the rest. K4 has also left the list of broken promises, so part of that gain comes from the rewording |
| U1 | Stronger |

The page still says "None of these promises is withdrawn", and does not say that these were narrowed.

## Changed after that review

`RunningCopiesTest` failed once backfills became quicker. Its copies were then taken just as an idle epoch closed, so they showed to be outdated and the cluster waited, as it should. Pauses of 4 to 8 s in place of its 10 passed, and 9 to 16 failed.
It now copies just after an epoch has finished, with the same assertions. Without the veto that it guards, five of its six cases fail.

`BackupCommandTest` repeated a write with `RETURNING` after the restore of an old backup, and expected its rows. It now expects the `40003` that [such repeats get](old-retries.md), and still checks that nothing changed.
