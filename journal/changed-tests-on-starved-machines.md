# The tests that the work on starved machines changed

An independent tester (a model) read every existing test, checker and promise that changed from `ba496def0` to `3bc58e418`. It asked whether each is as strict as before, or follows a change that the manual states.
These verdicts come from reading, except where a run is named. No test was run against a broken product. [The check before this one](changed-tests-of-takeover.md) covers log first and takeover.

## Looser than was needed

| test | what was looser | now |
|---|---|---|
| The simulator's `Continuity` | It was again excused by any request for a routing term, if a term had begun or a node had returned within 5 s. So a return could restart every exchange unnoticed | The request is an excuse only after an owner has changed, as before. 86 seeds with guests pass so |
| `SparesTest.anOwnerThatCanNeverKeepUpGivesWayToItsSpare` | It allowed 12 s, where it had allowed 8. The new rule waits for 8 s, so the old bound cannot hold | It allows 10 s, and passes. It also no longer gives a new owner 30 s first |
| `LinksTest` | All its peers compressed, though only a cluster with spares does. The 500 MB of zeros for a peer that does not read would then fit into a socket's buffer | Only the two cases of compression compress. All 13 pass |
| `test_killed_within_a_transaction.py` | Its 55 s count from when Kafka has the transaction, which is right. But until then it looked for a torn version only between reads of a topic, and not every 10 ms | It looks every 10 ms throughout. That passed once, against release 0.8 |

## Looser, because of an intended change

| test | verdict |
|---|---|
| `StarvationTest` | Rewritten for a rule that looks only at a spare's lead. One pause still marks nothing, and `CrowdedMachinesTest` checks that a shortage of all machines changes no roster. **Three guards against repeated moves went with their cases:** marks that last longer at each repeat, no request while rosters follow each other, and no mark while many views are planned. On 800 nodes, [about 110 owners then asked to hand over](slow-machines.md) while the views were made. No test fails without the bound that was added for that |
| `SparesTest`, rests | A spare now rests if it lags, and not just because its machine is busy. The cases check that, and that the quicker spare goes on. A resting spare must get a tenth of its exchange messages, where the whole cluster had to send half |
| `SparesTest`, heirs | Two cases demanded a new routing term within 2 s. One now demands none, and the other became `PromotionsTest.anHeirThatRunsNoCopyReplaysFromTheLastCheckpoint`. The first no longer bounds the time of the promotion |
| `RacingTest`, a stranded owner | Rounds are no longer dropped after 8 s, so the test tells the runners to forget. Its assertion is the same |
| `Forest` | On two hops, a message may go to any owner, since a relay may be in another column. That check is empty there. A count of the messages among 266 shards, and `EpochCostTest`, bound the traffic instead. Since mended: beyond its neighbours, only an epoch's relay may send, to another relay, and only of the hop between them |
| `LongReadsTest` | Deleted with its rule. `BackgroundTest` checks that long tasks yield, still advance, and let a short one pass. Its tasks are stand-ins. The simulator's `LargeHistoryTest` still checks that a real scan holds back no write |
| `halted_copy_ends_subscription.py` | Deleted. It demanded the difference, and the replace now gets `54000` while the subscriber goes on. `LargeReplaceTest` checks that for a full disk, though not the code of the error, since its author is killed. A copy that a flood halts had no test. [Both have one now](#a-replace-whose-copy-halts) |
| `LargeReplaceTest`, the `72000` | The same assertions, but the disks now fill after the switch. The guide states that limit |
| `FullDiskTest.aReplaceDoesWithoutACopyThatCannotFit` | It was overlooked, and failed in CI, since it demands the old rule. A replacement is as strict if it demands the old query version, and still that no view is left building and that a `DELETE` succeeds. [It was checked](#a-replace-whose-copy-halts) |
| `TermsTest` | A shard may now go back to its former owner within a routing term. It checks that the owner still counts as replaced |
| `SpreadTest` | An interval of 500 ms is spread over 50 ms, and not 300. The default's case is unchanged |
| `RollingUpgradeTest` | It demanded that old views keep a changed function. It now demands that just those views are replaced, and that subscribers get the difference. A view whose replace is refused must still keep the old function |
| `unsupported.sql`, `AdvisoryLocksTest` | `ADD PRIMARY KEY` became a feature, so Flyway creates its own table. Another constraint is still refused |

## As strict or stricter

| test | verdict |
|---|---|
| The simulator's check of routing terms | New: a request for one fails the run, unless messages were lost, or a term began or a node returned within 5 s. A loss between any two nodes in that term is an excuse, so it bites mostly in runs with few faults |
| `Bystander`, `ShardModel`, the chaos `Checker` | Stricter. They also check every node that a client follows, what spares read, and a history sink |
| `SimulationTest` | One more kind of fault changes what the seeds from 100,000,000 draw, and two seeds in five have small relays. No count of seeds fell |
| `LatenessTest`, `EpochCostTest` | No bound rose, and both gained cases |
| `NeedlessTermTest` | The same assertions. Resting spares no longer cause a routing term, so it uses spares that never ran, and still waits for that term |
| The other cases of `RacingTest` | One more width, and the same 7.8 s for mending |
| `many_slow_disks_hold_up_the_rest.py` | Deleted, since the bug is fixed. `DiskFaultsTest` has three slow disks of seven, where it had two. It checks who is voted out, and not how long writes then take |
| `ClientFaultsTest` | The case of a subscriber on two nodes first waits until the client has learnt of the spares, and then has the same assertions. The change that avoids a refusing node only added a case. All 30 pass |
| `HistoryTest` | Stricter. It repeats until a rival has been overtaken, and fails if none is |
| `test_upgrade_forgets_a_named_definition.py` | As strict against a second replace, and it checks the rows too. The failure that led to the change was never explained |
| `test_first_snapshot_of_a_tree_is_refused.py`, `test_upgrade_keeps_a_window_away.py` | The same assertions. Their set-ups follow earlier changes of the product |
| Three Python files marked `race` | `family_under_faults`, `family_joins_a_busy_topic` and `debezium_source_crawls_once_it_goes_on_alone` were never in CI, and are unchanged. The first two failed when they were tried on a busy machine, by not catching up in 90 s. Under `fixed/` the mark does not excuse a failure |
| The other tests under `fixed/` | All that ran in CI still do, and most of the rest have joined them |
| `StoreHorizonTest`, `ArchitectureTest`, `DocsLinksTest`, `ChaosCommandTest`, `RolesTest`, `TransactionalDefinitionsTest`, `BackfillPacerTest`, `WideLogTest` | They gained cases or assertions, and lost none |
| `OverloadsTest` | Its case of the doubling wait moved to `ShareWaitsTest`, with the same numbers |
| `LargeHistoryTest`, `MemoryAccountsTest`, and the rest | Only signatures or shared fixtures changed. No test imports the seven Python scenes that were deleted |

## A replace whose copy halts

A later tester (a model), which wrote neither the rule nor the test, checked `FullDiskTest.aReplaceWhoseCopyCannotFitIsGivenUp` as of `74c6dda7e`. **It was looser than what it replaced,** in two ways.
The old test proved that the new query fits, and the new one would also pass if any replace on such disks were given up. Nor did it look at the subscriber, for whose sake the rule had changed.
It now demands that the subscriber gets the `DELETE` from the old query version. `theSameReplaceIsMadeIfNobodySubscribes` has the old assertions.

| the copy is halted by | the author gets | test |
|---|---|---|
| a flood | `54000` | `HaltedCopyTest.aFloodFailsTheReplace` |
| full disks | `53100`, since its node cancels any build at the reserve, 20 s before a copy is halted | `HaltedCopyTest.fullDisksFailTheReplace` |
| full disks, with no such cancel | `54000` | `FailingDefinitionsTest`, on the catalog alone |

The first two also compare a subscriber's copy after a write, and again after a second replace that succeeds. The guide had promised `54000` for full disks too, and now names both.
We found no way to have a waiting author see that `54000`. To pause its node stops a cluster of three on full disks.

## The promises

No numbered promise was withdrawn or narrowed, though the exception to B13 has moved.

| promise | verdict |
|---|---|
| R4 | The same, in other words |
| B13 | Its exception is now a backlog that does not fit in memory, where it was a fan-out of many seconds. Neither includes the other: the limit is 1/128 of a heap, which quick writes may reach sooner. The linked page says so |
| The list of broken promises | The sentence that named nine of them is gone. The page still links to the known issues |
| A replace whose copy does not fit | Changed, as the changelog says. Release 0.8 made the replace and ended its subscriptions. It is now refused |

No new switch is off by default. `followsOnTwo` is now on, and does nothing in a cluster without spares. The shorter `--checkpoint-millis` has its comment.
