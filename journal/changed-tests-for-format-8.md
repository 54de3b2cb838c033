# Changed tests for format 8

A reviewer (a model) who wrote none of them read the existing tests, oracles and checkers that changed from 5074c773 to 600c719d.

| change | verdict, by reading |
|---|---|
| `ExpiringView`, `WindowDesk` | Still exact. A window that starts before the horizon is expected only under a horizon that may be older than the view. They trust `retention_start()`, so `ShortWindowsTest` is what pins the lag |
| The benchmark's `Kept` | One more wait, and the same rule. It does not check the lag |
| Timings of retention | Each moved by exactly one window, with the same assertions |
| `40003` in `StatementsTest` and `RequestsTest` | Right, but three assertions had lost the cause's `0A000`. They check it again |
| `skip_corrections` in `SourceTest` | Needed since `json` stalls. The assertions are the same |
| `KeyPlacementTest` | The old row asserted the bug. Two new rows keep `TOO_MANY_KEYS` covered |
| The others | As strict as before |

No promise in `docs/guarantees.md` is weaker. R2 and Debezium's transactions are stronger. Its last line no longer names the promises that are broken.

Tests that had never been seen to fail were run with their fixes disabled, once, at a140bf75. These failed, and passed with the fixes: `ChangeFilterTest`, `ShownSecretsTest` (activity and syntax errors), the digest's case of `CatalogHistoryTest`, both new cases of `KeyOrderTest`, `StandstillTest`, `CompactionTest`, `EventDoubtsTest`, `DebeziumSettingsTest` and `KeyPlacementTest`.
The huge value of `SubscriptionMemoryTest` and four cases of `DebeziumTransactionsTest` failed too, with no control run. Time ran out for its case of bad corrections, and for the new cases of `UpstreamChecksTest`.

## After 600c719d

Another reviewer (a model), who wrote none of them, read each change to an existing test or checker from 600c719d to 969f8d68. The fixes were not taken out again.
No seed or time-out changed, and one limit did. The first three rows were made strict again, and then passed in one run each.

| change | verdict |
|---|---|
| `SmallNodeTest`, a sink with many keys | The old stall was the bug. But the new check took the topic's end for a count of tombstones, which any records would pass. Each of the 700 keys must now end in a committed tombstone. A later wait for the sink's first version loosens nothing |
| `UpstreamChecksTest`, a source that cannot ask | The advice got shorter, and the test still waived `transactions`, so it no longer showed that the advice is enough. It follows the advice again |
| `ClientFaultsTest`, spellings of an address | It had lost its first pair, and in one total a missed wait could offset a needless one. The pair is back, and the count is checked after each write |
| `CheckpointsTest`, a copy that waits for room | **The limit that moved.** The copy had to end on a disk of twice the shard, and now on one of 2.75 times. The old size asserted the bug: it left no room to merge the shard, and so none to delete. The copy must now wait there, so both sides are checked. The cost is that such a disk gets no replica |
| `DebeziumTransactionsTest`, repeated events | Stricter: the same rows, with the repeat read to its end. Another case keeps the stall at half a transaction |
| `UpstreamChecksTest`, torn transactions | A second table no longer tears them, so 33 partitions give the same refusal. `SourceFamilyTest` has two tables |
| `UpstreamChecksTest`, a change before the source | It now mends the rows before `accept_table`, as the manual asks. The old form had a source run with wrong rows, which was [a bug](bugs/accepted-table-is-never-compared.md). The stalls are the same, and a new case accepts a wrong table |
| `CopyTest` | A year of two digits is now read, so the bad date has three. `OutsideValuesTest` checks the value and the warning |
| `CorrectionsTest`, `FieldValuesTest` | They follow stricter sources: times are cut to microseconds, and one more stall is awaited. The assertions are the same |
| `SinkTest`, `test_json_null_is_told_from_null` | They read the new mark of the document `null`, and would fail without it |
| `MonitoringTest` | Stricter: the same counts, beside a row that is not saved |
| `FraudDesk`, `RandomArraysTest` | Code moved to `KeyedInputs` and `LikeTypes`, with the same values, limits and order of random draws |
| The others | More cases or assertions, or new arguments. `FloodTest` is now left out of `--quick`, but not of a full run |

## Tests that were flaky or loose in 5074c773

A third reviewer (a model), who wrote none of them, checked each. These were run:

| test | verdict |
|---|---|
| `CarelessTest` | Its flake is a bug: [the meter cannot tell cold code from slow code](bugs/update-of-wide-rows-was-refused-on-a-cold-node.md). That is now a known issue. Interpreted, its statement takes a third of its allowance, so it can still fail on a core that is three times slower. It is unchanged, and passed one run on three cores |
| `RealDebeziumTest` | It keeps `unchecked = 'all'`, since it is there for events that the checks refuse. What it had lost is back: `UpstreamChecksTest` follows its table of 17 columns with the example's connector and no check waived |
| `StaleTrialTest` | A new case has a gateway that stays in the cluster. Without the fix it gets `23505`. Its verdict is from before the vote: a gateway that was kept from the new roster, to ask after it, was voted out too |
| `AnswerCheck` | Strict now. In `TimeCheck`, the views' time must reach the checker's clock, and not pass it by over 2 s. Under a retention it still skips switches, whose horizons it does not know |
| `IndexReadsTest` | One of its two new cases fails without the fix. The read after a kill still has no test |

These were only read:

| test | verdict |
|---|---|
| `TrialMeterTest` | Right. It pins the documented 427 µs between 400 and 550 |
| `WideRowsTest` | Left loose. The last query's shards [may still hold memory](bugs/a-query-that-is-too-large-may-first-be-told-to-try-again.md), and then `53200` is the right answer. It must still end at `54000`, with no success and no dead node |
| `PastFailuresTest`, an owner that is recovering | Left. `Epochs.isLive` also needs every shard's report, which alone prevents that failure, and the script asserts that no node is ready before. It does not guard the test of `firstLive` |
| `KeptRowsTest` | Strict again: the wait and the second limits are gone |
| `GrowthTest`, `SourceTest`, `ClientFaultsTest`, the console's test, `CheckpointsTest` | Right. Each change mends the set-up, and no assertion went. `GrowthTest` still passes over a flicker of `stalled`, which is a known issue |
| `PlacementTest` | Left. The three sizes are [the price of a rule](shards-that-multiply.md#the-price), and not a race |
| `RandomHistoriesTest` | Left. PostgreSQL cannot judge those refusals, so only their share can be bounded |
| `DocsExamplesTest` | It runs every example. The manual still has 57 expected rows, where it had 80 |
| Known issues that are races | Still twelve. They show open bugs, and guard no fix |
| The simulator's flipped bits, `DiskGrowthTest` | Not checked |

## After 969f8d68

The same reviewer read each change to an existing test or checker up to 3211db86. None had to be made strict again.

| change | verdict |
|---|---|
| `ReleasedFormatTest` takes another checkpoint | As strict. It does so only if a shard could not be held, and before anything is restored. One that can never be held cannot pass |
| `DumpTest` | As strict. It dumps as `admin`, since a new case makes a user, after which unknown names cannot connect. A windowed view is now refused, and the error must have the same text |
| `WrongClocksTest` | A case went with the change that let the time of views fall, against a promise. [Another fix](bugs/fast-clocks-blind-views.md) has new cases |
| `UnaskedOrderTest` | `max_by` left the list, since ties by text were a bug. Its answers are checked now, and large documents are a known issue |
| `PinsTest` | It follows a new rule, with an exact count again: no check while many keys are held |
| `debezium_misses_a_brief_partition`, `repeat_loses_its_answer_to_a_migration` | Narrowed to what is still open. The first waits up to 90 s, since rows are compared in the background |
| `FailedRepeatsTest`, `OvertakenStatementsTest`, `UnboundRepeatsTest` | Stricter: the first answer, where `40003` passed |
| `LargeAnswersTest`, the console's cases | Stricter: more assertions and cases, and exact texts that now name the schema |
| The others | More cases, or code that moved |

## After 3211db86

Another reviewer (a model), who wrote none of them, read each change to an existing test or checker up to 9ef1a809. The first three rows were made strict again.

| change | verdict |
|---|---|
| `DumpTest` | The old refusals [were a bug](bugs/schema-dump-fails.md). But any error of PostgreSQL's passed, and the dumps of one table and most dumps of rows had gone. Each case now names its error, and those dumps are back |
| `OvertakenStatementsTest`, a race with a replace | It had been shortened by its only call with a constant. That case is back, and fails without the fix |
| `large_replace_beside_rows_is_refused` | Its control took `54000` for a row in error. It needs `22012` again |
| The same race, since aae87911 | It sent each text whole, to show another bug, and so no longer covered the extended protocol. It now runs both ways |
| `SubscriptionTest` | Stricter: two drafts, two successes and one slot. The old test required the bug |
| `IdentityTest` | As strict. The old numbers were not PostgreSQL's |
| `MigratedSourceTest` | Two cases await one more stall, and expect the same rows. One had let a dropped column's path win with no sign, which was the bug |
| `tables.sql`, `kinds.sql` | The same table and values. Only an enum has another name |
| `TestDatabase.read` | It keeps a query's flags, as the product does |
| Scripts of open bugs | Narrowed to what is still open. The old case is the control, or a test of the fix |
| The others | More cases, new names or arguments, or code that moved. `JsonLinesTest` and `UnaskedOrderTest` only gained cases |

The new tests of 3b56af14 (only `FailedRepeatsTest`), 3869de7c, e6da69c4, 2d2c559b, 799ebf31 and 925dd1c1 had never been seen to fail. Each did with its fix switched off, once, at 38f0d691.
But `FailedRepeatsTest` passed without the note that a text has no types, since the table's former types gave the same answer. A new case makes the table again, and fails without the note.
Not taken out alone: a sink's check that a change meets several rows, and the drop of a draft slot that has gone. The cases of `DumpTest` for what PostgreSQL lacks were not run against the old refusals.

Five scripts in `testing/known-issues/fixed/` ran only when named, since pytest collects only `test_*.py` there. They have such names now, and each passed one run.
