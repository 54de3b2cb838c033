# The tests that log first and takeover changed

An independent tester (a model) read every existing test, checker and promise that changed from `3ff766062` to `761ab1d51`. It asked whether each is as strict as before, or follows a change that the manual states.
These verdicts come from reading, except where a run is named. Only `NeedlessTermTest` was run against a broken product. [An earlier check](changed-tests-of-the-first-stages.md) covers spares, wide logs and late guests.

## Looser, with no good reason

**`EpochCostTest`** allowed 85 messages with spares, where it had allowed 65. The bound was raised while log first was unfinished, and then forgotten. A run counts 50.9. The bound is 65 again.

**The simulator's `Continuity`** was excused whenever a node asked for a new routing term. So the product excused itself, and no seed could show a needless term, even while all owners stayed.
It is as strict as before if that request is an excuse only after an owner has changed within the term. The 40 seeds with guests pass so. That is now the rule.
A needless term after a promotion, such as [real nodes showed](terms-that-outlive-owners.md), is still caught only by scripted tests like `NeedlessTermTest`.

## Looser, because of an intended change

| test | verdict |
|---|---|
| `Continuity`, for logs | A wide log may restart at any new routing term. The check takes that term from the roster, which is itself under test. G19 did not state this, and now does |
| `ShardModel` | A leader may lose what it has not committed when it is deposed, and the model takes the log's word for that. In 200 runs with no takeover, that word came five times, each at a new term with another leader. All that was ever given must still survive |
| `WideLogTest.theOwnerHasSyncedAllThatItGives` | Deleted with its rule. Two cases check the new one: some replica has synced, and the leader's disk lags by a bounded amount. `ShardModel` now asks for that replica too |
| `WitnessingTest` | Salvage from the owners alone is now refused, as in O4. It checks that refusal, and that two replicas are not enough |
| `SparesTest`, lost rows | A spare starts over after 9 s of loss, not 0.5 s, since messages are kept for 8 s. A new case demands that the short loss is mended |
| `GuestsTest` and `StarvationTest`, slow guests | A guest is no longer marked slow. The cases now demand that, with no new roster. The case of a slow owner gained five assertions |
| `StarvationTest`, slow owners | Rewritten for the new rule, which compares an owner with its spares. One pause and a shortage that all share still mark nothing. The case of a guest that follows its neighbour went with that rule |
| `WriteRouteTest.theRoundsEndOnceTheWritesHave` | Only the answers end now. The round of writes runs in every epoch, also on an idle cluster |
| `BatchingSenderTest` | The barrier leaves with the writes, and no longer waits for the first exchange |
| `TimedViewsTest`, shared indexes | Only views of one span share an index. It checks both sharing and its absence |
| `DocsExamplesTest` | While a connector exists, a `SELECT` may be repeated for 30 s until it matches. Only the guide to history has one, and it says that a history lags. A passing wrong answer on that page would go unseen |
| `BackupCommandTest` | A backup no longer counts rows, so the restores' counts are checked. One backup of a secured cluster is now only checked to send bytes. A place with this cluster's backups is accepted, and three kinds of other place are refused |
| `PlainViewsTest`, `UserFunctionsTest`, `unsupported.sql` | Three refusals became features. Each now has its result checked |

## As strict or stricter

| test | verdict |
|---|---|
| `Checker`, `SAVED_MEANS_ON_A_QUORUM` | Stricter. It counted the disks with any record of the key, and now needs a quorum for one record. Copies under a split shard's old name count, as they did before |
| `Continuity`, for exchanges | Stricter. With guests, a change of the grid's places is no longer an excuse. It always checked only owners |
| `DiskAudit` | It reads the new records, and orders forwarded rows by the rule of the write route |
| `LargeExpiryTest` | Its timing changed, and the old timing was wrong. The change must reach the view before the order to rebuild, which leaves it under 10 ms. In runs with delays of 30 ms to 3 s, just the 6,000 old rows came as expired, which is right. At 10 and 20 ms, the replace met the rebuild and was refused as outdated |
| `LateGuestsTest` | The old cases are unchanged. A new one holds a guest's mail, where it first used a lossy link that could time out. Its assertion is the same |
| `LatenessTest` | Stricter. Five of the owner's rows have lower bounds, as 110 ms for 1,500 in a freeze. No bound rose, and ten cases are new |
| The other cases of `SparesTest` | The old ones are unchanged. Three new ones had their loads raised as the thresholds rose. One of those now allows 50 s for a hand-over, not 35, since an owner first waits for 20 s |
| `CrashTest` | It gained takeovers, a check of the proof of the lead, and a demand for just one leader |
| `TreesTest`, two deleted cases of spares | `RacingTest` checks the same totals under more faults, though at first only with one shard for each owner. It now has owners of two and three shards too |
| `CorrectionsTest`, `DebeziumRefusalsTest`, `UpstreamChecksTest` | Their MySQL events gained a place in the log, as real ones have. The assertions are the same, and a new case checks the stall without one |
| `repeat_brings_a_deleted_row_back.py` | Deleted, since the bug is fixed. `DebeziumRepeatsTest` has the same scene, and real events |
| `WithoutEpollTest` | The same assertions. Its lone founder used to end while the test looked for its port |
| `Format8Test` | Stricter. Its first read is no longer repeated |
| `BackupRestoreTest`, `BackupCasesTest`, `ReleasedFormatTest` | The same rows, read through the new calls. Replicas are compared by kind and owner, where they were by section |
| `FakeCluster`, `LoopedShards` | A build now scans the version before its epoch. The comparisons are the same |
| `SimulationTest` | The later kinds leave out `UPGRADE`, which is new and has its own case. Two more kinds change what the seeds from 100,000,000 draw |
| The benchmark's `AnswerCheck`, `BenchCommandTest` | Stricter. One-off queries are checked too, and a planted wrong answer shows that |
| `KeptChangesRemedyTest`, `PaceTest`, `MajorityTest`, `TermsTest`, `WriteBatcherTest`, `StallCasesTest`, `UsersTest`, `SeatsTest`, `LocalShardTest`, `ClientFaultsTest` | They gained cases or assertions, and lost none |
| `LinksTest`, `RecoveryTest`, `StreamTest`, and the rest | Only signatures, or the form of the same error, changed |
| `HistoryTest` | It gained a case of two writers, and lost nothing. That case does not check that a rival has reached the read at which it should stop |

## Changed by the tester

`NeedlessTermTest.aSlowOwnerHandsOverOnlyOnceAnotherHasReplayed` failed once hand-overs became rare. It had timed an owner's mark to come during a replay, and an owner no longer asks then.
It now waits for the request, and holds the spares' mail for a second, so that the routing term begins first. Its assertions are the same, and it fails without the wait for a replay.
A drain in place of the mark passed even without that wait, so it was not used.

## Older changes that nobody had checked

| test | verdict |
|---|---|
| `RecordArrivalsTest` | Three cases checked the marks for gaps between readers, which went when timestamps stopped deciding. Two cases check what is left. `KeyOrderTest` checks the new rule, and the marks in old logs |
| `EventDoubtsTest` | Deleted with its rule that an old source reads on with a warning. Such a source now stalls, as the changelog says. `test_refused_debezium_sources_stall.py` checks stalls at an upgrade, but not this one, of a source with no `connector` |
| `TimedViewsTest.theTimeIgnoresOneWrongClockAndNeverFalls` | As strict as in the release again. It checks that the row leaves, and that the time does not fall |
| `StoreHorizonTest` | Stricter than in the release: a step reads no bytes, and takes just the rows of its times. It does not compare their other cells |
| `test_running_snapshots_lack_a_write.py` | Stricter, since it demands the stated loss. A run in which an epoch closes between the snapshots may pass on `57P03`, and then does not show it |

## The reworded promises

| promise | verdict |
|---|---|
| O4 | **Weaker.** With witnesses it needs three replicas or four keepers. The owner alone was enough, but any replica may now have led |
| G19 | **Weaker.** A new routing term makes every wide log recover, also on shards that nothing happened to |
| M2 | **Weaker.** A busy machine may suspend a view that is over its share |
| A write whose client has left | **Weaker.** One that is logged for the write route lands even if its node is voted out, though only in that epoch |
| B13 | Stronger: a fan-out must last longer before writes are refused. "Many seconds" is no bound that a test could check |
| U2 | The same refusal, by level |
| K5, U3 | New |
