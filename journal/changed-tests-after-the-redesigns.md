# Changed tests after the redesigns

An independent reviewer (a model), who wrote none of the changes, read every change to an existing test, checker or invariant from `3dc71868` to `0a6fd4ac`.
A verdict comes from reading the change, unless it names a run. Changes that only add cases, or follow a new signature, are not listed.

## Weakened, and repaired in `2bba467e`

| check | what had changed | now |
|---|---|---|
| `PlacementTest` | The bound for 200 nodes went from 1.25 to 1.4 | 1.25 again. The busiest node has 1.04 times the mean |
| `Twin` | It skipped terms of `json`, `time` and `bytea` that only Dunlin accepts | It compares them with their explicit form in PostgreSQL. All agree |
| `unsupported.sql` | A prefix `OPERATOR()` left it, though it is still refused. `OPERATOR() ANY` and `SET TIME ZONE INTERVAL` left it with no test in their place | The first is back. The others are compared with PostgreSQL. The other removed lines are new features |
| `AnswerCheck` | An empty view that reads `now()` counted as one with rows | It does not. This has no test |

Still open: `AnswerCheck` takes such a view's time from the cluster, so a clock that stood still would pass.
And `dunlin warm` is now tested only in the package for nodes.

## As strict, or following a deliberate change

| check | why |
|---|---|
| `PastFailuresTest.aWriteThatADropCutInTwoGetsAnAnswer` | Its twelve kills stay, and a thirteenth forces the cut. Run without the fix, it fails with `40003` |
| `RecoveryTest`, by `ShuffledRows` | It compares each lane's rows after unpacking bundles, as receivers do. At `f30d2f64` the old form fails because a replay bundles other rows, and the new form passes. With rows dropped from some bundles, the new form fails |
| `CheckpointsTest`, deltas of format 4 | Only file names changed. The old names also pass at `043d9910` and just before the change, so the collision that it guards against was not seen |
| `MemorySegments` | Some of its merges now take the stores for unread, with the same checks. The tests of its module also pass if none does |
| The simulator's `CREATE INDEX` (`54ed2342`) | An index is built as a view is. The one more error that it may get is `53100`, and only after a disk was short |
| The simulator's `Continuity` and `isServing` | Unchanged without guests. A change of guests starts a routing term, as the manual says |
| The simulator's cold files, and indexes under `--windows` | They add paths, and keep every check. Some recomputations now read an index |
| `ChurnTest`, `EpochCostTest` | The old case keeps its seed and bounds |
| `SavedValuesTest`, `JdbcTest`, `asyncpg_cases.py` | What was refused now works, and its result is checked |
| `PlacementTest`'s count of shards | Past 64 nodes there are fewer, as the manual says. The count is now exact |
| `UsersTest`, `RetentionTest` | They add an idle version and a power cut, and keep their assertions |
| `Exchange`, `LoopedShards`, `SqlViews`, `Census` | They follow what a node does, and compare no less |
| `GrowthTest` (`1506d9ce`) | The same records and expected stalls, with one more assertion. Its set-up had a race |
| `63288548`, `56e8c50a`, `de00cc0d` | They change no test. When tests failed, the first two were taken out, by `cb476468` and the third |

`KeptChangesTest` did not change.

## Switches that are off by default

Of those since `8a6c6b5f`, these gave their gain, why they are off, when to turn them on, and their journal entry:
`write_mode`, `prefersFirst`, `cause`, `extra_decimals`, `skip_corrections`, `unchecked` and `accept-copy --force`.
`ignore_fields`, `accept_partitions` and `keep_slot` did not, and now do. `paused` and `accept_table` are an operator's actions, and were not counted.
