# The engine's changed tests, reviewed for format 9

The fixes of format 9 changed or deleted existing tests. An independent tester (a model), who wrote none of that code, read each change outside [the connectors](changed-tests-for-format-9.md), from `5a00cb2b` to `63ca8cc1`.
The question was whether a test is as strict as before, or follows a change of behaviour that the manual states.

## Tests that had become weaker

| test | what it had lost | now |
|---|---|---|
| `TimedViewsTest.theTimeIgnoresOneWrongClockAndNeverFalls` | Its view is now suspended, as intended. But that line was the only check that the row leaves when the time jumps | It checks the rows while the clocks are fast |
| `StoreHorizonTest.noStepOfTheHorizonReadsALongRun…` | It compared each step's rows, and then only counted them | It compares their times |
| `stated/test_running_snapshots_lack_a_write` | It passed if no write was lost, so it did not show its limit. It also failed on a busy machine: if an epoch closes between the snapshots, the shards rightly wait, which the old test had allowed | It requires a lost write before a kept one. It accepts the wait only if the writes' versions show that an epoch closed |
| `dunlin chaos`: `old-disk`, `cold-start`, `rollback` | This is older. Since format 7 a node tells a copied folder by its mark, so no old folder looked sound | Three in four lose the mark, as a volume's snapshot would |

## Tests that follow an intended change

| test | change | verdict |
|---|---|---|
| `CheckedRun` | A window also has to end before the retention's start to leave the expected rows | As strict. In the older tests the horizon lags by a quarter of the retention, so every short window does. The new test expects more rows |
| `ShortWindowsTest` | Its reads are fresh, where they accepted stale rows | Stricter |
| `WrongClocksTest` | Clocks that are wrong by 5 minutes and 12 hours join those of a year | Stricter |
| `CutOffTransactionTest` | Deleted with `Format5Transaction` | Such retries [are refused](old-retries.md). `UnboundRepeatsTest` checks that |
| `UnboundRepeatsTest` | `72000` in place of `40003`, and one case commits | It also checks that no row was saved |
| `Format7Test`, `fixed/test_restored_old_key_gets_a_wrong_answer` | A repeat that returns rows gets `40003` | Both now read the saved row from the table. Every other check moved to `ScriptedFolders` |
| `FailedRepeatsTest` | A lone write with a long `RETURNING` gets its first answer. A repeat from format 7 returns no rows | Stricter for the first, with five more cases. The second is the stated refusal |
| `RestoredClientTest`, `JavaClientTest` | A client with no stamp is refused | Both check the refusal. The checks of stamped clients stay |
| `ReplaceTest` | A resume gets `progress` rows before its `42804` | It allows no other row, and wants the same message. `SubscriberMigrationsTest` checks the rows of such a resume |
| `HttpTest` | The error need not be the event's last line | An `id` follows it |
| `LinksTest` | The refused wire format is the present one plus 1, and was 9 | The same check |
| `alerts-test.yml` | The counter starts at 0, and started at 3 | A counter that starts above 0 must now fire. The new case `earlier` keeps the check that old rejects do not |
| `BackupCommandTest.aWriteToS3IsRepeatedAfterAConflict` | Deleted | The conflict is one of the faults of `S3FaultsTest` |
| `TestCluster.open` | Stored folders keep their changes for ten years | Needed to resume in a fixture |
| `ClientFaultsTest`, `CutOffNodeTest`, `FuzzTest`, `UpgradedSinksTest`, `SqlCommandTest`, `TestGroup` | New signatures, or shared helpers | The same checks |

The connectors' tester changed three tests too, when a doubling of partitions under load became a stall: `BusyTopicTest`, `GrowthTest` and `SourceTest`. Each now sets `accept_partitions`, and checks the same rows as before. Two new cases and `SourceTest` check the stall itself.

## The known issues

The tests in `stated/` assert the stated outcome, where they expected to fail. `test_mixed_tables_after_recap` only requires that the table differs, which is as much as the manual says.

Seven deleted tests of fixed bugs were run as they were at `5a00cb2b`, against `63ca8cc1`. Six pass. `views_follow_a_slow_clock` stops in its set-up, at the stated refusal of a `CREATE` while the clocks disagree.
The deleted tests of retries from formats 5 and 7 were not run, since those retries are now refused.

## Other inputs for the fixes

These ran on three or four real nodes at `63ca8cc1`. None showed a loss or a wrong answer.

| fix | what was tried | size |
|---|---|---|
| A join's oldest window | Random windows of 1 to 30 s over eight kinds of join, under a retention of a minute, with corrections, replaces, a cold start and paused expiry. One run began on `5a00cb2b` and was upgraded | 515 comparisons with the query, 156 with a window that the horizon had entered |
| Scans that skip runs | Random conditions on dates and timestamps in three zones, after updates of the time, added and dropped columns and a new `event_time` | 588 conditions |
| `LIMIT` with no order | 17 shapes over 55,000 rows, a `WITH` that is read twice, a `DELETE`, and a repeated named `INSERT` | 102 reads |
| Retries | 11 expressions that read the time or a setting, repeated under other settings, alone and in a block, and after a first try that failed | 132 tries |
| Resumes | Across two replaces, a cold start, a later grant, a revoke, a dropped column and table, and swapped names. Java clients of both releases reconnected across chains of renames | about 30 resumes by SQL, 14 Java subscribers |
| Restores | A backup of `5a00cb2b` that was older than its retention, with keyless, revised and renamed tables and odd names. Then migrations, a cold start, a second backup and `--expire` | 9 relations |
| Wrong clocks | Jumps of 45 s to over an hour on one, two or three running nodes | 15 steps |
| The console | The server's `json=text` and notices, and other ways to call `pg_cancel_backend`. No browser was used | |

The manual was wrong about clocks. It said that they agree only if most are within 10 s, but with an odd number of nodes up the middle clock always decides.
So two of three clocks that are 15 and 30 minutes fast move the views' time. That is outside what is promised, and the manual now says it.

Faults of S3 were not tried again.
