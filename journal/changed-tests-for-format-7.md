# The tests that changed with format 7

A fault test may be replaced only by one as strict. So an independent tester (a model) read each change since `8a6c6b5f` to an existing test, simulator client or checker, beside its commit and journal entry.
This was mostly a reading. The fixes were not taken out again to see the tests fail.

## Made strict again

| check | what it let pass | what it asks now |
|---|---|---|
| `PlainWriter` in `dunlin chaos` | After an `INSERT` with an unknown outcome, its repeat could end with `23505`. No write of that row was then recorded as saved, so the row could be lost unseen | It repeats the row as an upsert until that is saved |
| `Referee` in random histories | Before each view with a fallible expression it waited for all builds, so fewer of them raced | It waits only for the view's inputs |
| `RandomHistoriesTest` | Any number of views could be refused for a constant, and go uncompared | At most a tenth. PostgreSQL accepts such views, so it cannot judge each refusal |
| `PlacementTest` | A node could have 1.33 times the mean at every size with over three shards for each node | 1.25 times, except at 23, 46 and 47 nodes, where [the new rule](shards-that-multiply.md#the-price) gives up to 1.31 |
| `NamedDefinitionsTest` | Any messages but an error before the end of a `Sync` | The exact messages |
| The known issue `running_copies_lack_a_write` | It was deleted, since copied folders now wait. Snapshots of volumes [still have the bug](copied-folders.md#what-is-left) | It is back for those, as `running_snapshots_lack_a_write` |

## Weaker, and left so

| check | what it no longer asks | why |
|---|---|---|
| `WideRowsTest` | That the first try gets `54000`. Up to 19 may get `53200` | [Which limit comes first is a race](bugs/a-query-that-is-too-large-may-first-be-told-to-try-again.md). One account for each statement would remove half of it |
| `RealDebeziumTest` | That the example's connector and a source with default options carry every column type. Its sources now have `unchecked = 'all'` | Its tables include kinds that the checks refuse. `UpstreamChecksTest` has the defaults, with fewer types |
| `KeptRowsTest`, for views that read the time | That views come back while a restarted node has no limit and the others have tiny ones. It now limits every process first. Without that wait, all three seeds time out | A build's steps are sized by one node's limit, and the manual [asks for equal heaps](../docs/operations/size.md#memory) |
| `PastFailuresTest` | Nothing that its seeds still asked | [Ten of eleven cases passed without their fix](past-failures-as-scripts.md). Two scripts do so too, and so guard only an outcome |

## As strict as before

| tests | the change that they follow |
|---|---|
| `FullDiskTest`, `CommittedStagesTest`, `MovePaceTest`, `LargeWritesTest` | Clients no longer see a large write in parts. The tests ask for the parts to time their faults, and assert the same outcomes. New cases cover the default |
| `CopyFormatsTest` | A stray quote is data. PostgreSQL gets the same fields well quoted and still decides, and as many cases must be accepted |
| `BackupTest`, `FailoverTest`, `RestoredClientTest` | Copied folders wait for `accept-copy`. `CopiedFoldersTest` checks the wait |
| `DebeziumTest`, `WavesTest` | A rejected correction stalls its source. Cases about what follows a skipped one ask to skip, and `CorrectionsTest` has the default |
| `CarelessTest`, `MemoryTest`, `ColdStateTest`, the simulator's `Author` | A second `INSERT` of a key gets `23505`. The first three take that for success only after an unknown outcome |
| The tests of transactions, users, zones and names | Each new expectation has its row in the changelog |
| The benchmark's `AnswerCheck` | With a retention it skips the versions at which queries switched, whose rows [it cannot know](hour-six-benchmark.md). Other runs are checked as before |

Each other known issue that was deleted has a test of its fix:

| known issue | test |
|---|---|
| `debezium_deletes_wrong_row`, `debezium_silent_nulls` | `UpstreamChecksTest` |
| `placeholder_after_compaction` | `DebeziumTest` |
| `missing_row_tells_group`, `view_from_before_a_revoke_tells_key` | `UsersTest` |
| `repeat_after_revoke`, `second_copy_says_not_saved` | `FailedRepeatsTest` |
| `wide_commit_in_versions` | `LargeWritesTest` |

## After the redesigns

Another independent tester (a model) read each such change after `0f817421`: horizons, routed writes, recycled log files, prepared commits and the new checks of sources.
No existing fault test got another limit, timing, workload or seed. Only `AggregationTest` was run, with faults put into the code. The other verdicts come from reading.

### Weakened, and made strict again

The tester read the repairs, and did not run them.

| check | what it let pass | what it asks now |
|---|---|---|
| The benchmark's `Kept` | A horizon that runs ahead, and so rows that expire early. The start of the kept rows came from the checker's clock, and now comes from the cluster | The horizon is at most the clock less the retention, with the same 2 s for skew |
| `AggregationTest.evictingThePastKeepsTheCurrentWindowWhole`, changed after it failed | The loss of 450 of the current window's 1,000 groups, since the cache's bytes stayed at 40,192. It failed when 550 went. The code itself keeps exactly the 1,000 | Over empty stores, each of the 1,000 knows its count |
| The simulator's `Definer` | `22012` from the replace of any view, though only `RATIOS` can divide by zero | Only from `RATIOS` and what it reads |
| `Referee` in random histories | Any error from the replace of a view that has a dependent, any number of times | An error of class 21 or 22. PostgreSQL does not confirm a dependent's errors, so those may be at most a fiftieth of the cases |
| The case `relinked` of `UpstreamChecksTest` | A missed detach. The notice with which a partitioned source now starts has the awaited words too, and could still show | The source is `running` before the detach |

### Narrower, with a reason

| check | what it no longer asks | why |
|---|---|---|
| `Kept` and `Reference`, and promise R2 | That a short window across the horizon holds its remaining rows | [Windows leave whole](../docs/reference/tables.md#windows-leave-whole). It must now be absent |
| `TombstonesTest` | That `planExpiry` finds what is due. It moves the horizon itself, and asserts the same outcomes | A table no longer expires by itself. The simulator's `RetentionTest` has the whole path |
| Three cases of `HotKeysTest` | That a join under sums is spread. They use a query that needs every row, with the same bounds | Such joins are pre-aggregated, which `PreaggregationTest` checks |
| `CorrectionsTest` | That a flattened delete with an older revision is passed over | It now stalls, and a new case checks that |
| `UpstreamChecksTest` | That a source runs with default options | One that tears transactions is refused, and a new case checks that |
| `EventCostTest` | A bound on whole segments. It counts only the runs of live operators | It shares the count of `FlowBenchmark`. Its bound fell from 110 to 90 bytes |
| `CrashTest`, `InputLogTest` | A count of all files. The one spare is left out | [Log files are recycled](recycled-log-files.md). The simulator's disk sizes do count it |

### As strict, or stricter

| tests | what changed |
|---|---|
| The simulator's `Archive` | Nothing. It still judges early and late expiry by the true time. The new `WindowDesk` does not: it compares views with one-off queries under the cluster's own horizon |
| `CheckedRun`, `FakeCluster` | The rule for windows applies only to views that new tests declare as windowed |
| `DiskAudit`, `Drive`, `MemoryDisk` | They know salts, routed rows and stale bytes. A saved key must still be on three disks |
| `Watcher` | It replaces a row by its whole key |
| `RollbackTest` | A failed commit must keep nothing and give its own error, where `40003` passed |
| `GridTest` | Three hops begin past 256 nodes, so a new shape is a change of any radix but the last. The bound on their number stays |
| `FileDiskTest`, `StoredOperator`, `DefinitionsTest`, `unsupported.sql` | More cases, or another example where the old one is now supported |

| known issue that was deleted | test |
|---|---|
| `bad_constant_from_a_subquery` | `FailingConstantsTest`, with all three cases |
| `failed_commit_keeps_earlier_steps` | `RollbackTest` |
| `subscription_keeps_an_old_label`, `subscription_misses_a_truncate` | `SubscriptionTest` |
| `debezium_torn_transactions` | `UpstreamChecksTest`. The source is refused, and still tears transactions if that is accepted |
| `full_windows_cost_more` | `PrefilterTest`, which counts the rows walked in one operator, and not a cluster's CPU time |
| `debezium_misses_an_earlier_drop`, `moved_key_outside_the_sample` | `UpstreamChecksTest` and `GrowthTest`. What is left of each is a narrower known issue |
