# The tests that format 9's fixes changed

Many losses were closed by refusing a set-up, and their authors changed or deleted tests. An independent tester (a model) read each difference since `5a00cb2b`, and asked two things. Did a deleted test cover only what is now refused? Is a changed one as strict as before?

## Connectors

### Deleted

| tests | verdict |
|---|---|
| Eight of `SourceFamilyTest`, six in `fixed/` and the known issues of moved rows and rivals | Each had two sources of one table, which is refused. `aRowThatMovesBetweenTwoTablesIsInTheirUnionOnce` covers the safe way |
| `SourceFamilyTest.aRenamedTopicWithNoMetadataIsNotTakenForAnotherConnectors` | Its sources began on empty topics with no connector named, which is refused. A foreign event now stalls its source, as `DebeziumRefusalsTest` checks |
| The shared table in `DebeziumTest`'s truncate | Refused. The half with several partitions is unchanged |
| `by_index` and `deferred` in `RealDebeziumTest`, and the two twins of `WavesTest` | They needed waivers that are gone. `UpstreamChecksTest` checks that both are refused, and `DebeziumRefusalsTest` that such a delete stalls with no database to ask |
| Sinks' tests in `SinksBeyondKafkaTest`, `fixed/` and the known issues | Each had a view, a rule or a foreign key with an action, which are refused. Those that also showed something else stay, with a key that only forbids |
| `SubscriptionTest.asAStalledStandbyItHoldsUpNoCommitAndLosesNone` | It asserted the loss. Its successor asserts that the commit waits |
| The older sources' cases in `DebeziumTypesTest` and `RecordValuesTest` | They asserted that a value is changed. Their successors assert the stall |
| `repeats_of_other_databases_show` | Its table had no revision column, which is refused. With one, a deleted row still comes back, so **that case is a known issue again** |
| `debezium_misses_a_brief_partition` | It is a case of `UpstreamChecksTest` now, with the decimal key |
| `debezium_misses_earlier_settings` | Not refused, but fixed. `UpstreamChecksTest.soDoesAnotherValueOfAnyType` cuts the text by hand, and meets the same comparison |
| `close_records_go_by_timestamps`, `refused_source_guesses_the_order`, `keyless_correction_is_only_listed`, `post_rounds_nanoseconds`, `older_source_changes_values`, `cut_pipe_is_loaded` | Fixed, each with a test in CI. The one with full disks has no successor of its own: nothing treats a refused write apart any longer |

### Changed

| test | verdict |
|---|---|
| `KeyOrderTest` | Stricter. Three cases now run at level 8, which old logs still need, and new ones cover level 9, among them 2,000 random histories |
| `GrowthTest`, `CorrectionsTest`, `MigratedSourceTest` | Stricter: they demand a stall where they allowed a guess, and check the same rows |
| `CorrectionsTest`'s bad records | It had lost a record that breaks only a column's type while its key is readable and has a row. **That is back** |
| `SourceTest`, with `skip_corrections = 'all'` | Stray text now stalls, so the list of rejects needs that. Its assertions are the same |
| `Rig.createSource`, which waives `transactions` if no connector is named | It reaches only events that the tests write themselves. The tests of transactions name their connector, and waive nothing |
| `UpstreamChecksTest` | Stricter. It no longer runs a lossy connector, which is refused |
| `SubscriptionTest.aMigrationThatWaitsForAStandby...` | It lost the part in which the subscription was the standby, which is refused |
| `SinksBeyondKafkaTest`, with no `CASCADE` | As strict: a wrong delete now stalls the sink, and the wait for equal rows fails. Three cases had lost a referring row only because their own delete would now be forbidden |
| `test_listing.py` | The changelog's tests have moved to `stated/`, which is not listed |

### Changed by the tester

[Keys that move to an added partition](bugs/source-guesses-the-order-of-two-partitions.md#nor-does-an-added-partition) while both records are unread now stall a source with no revisions. So three tests set `accept_partitions`, and check the same rows under the same load:
`BusyTopicTest`, `GrowthTest.aSourceThatIsBehindGoesOnAfterTwoDoublings`, and the moved key of `SourceTest`, which first asserts the stall. A new case of `GrowthTest` covers the safe way, with no option.

`SavedValuesTest` inserted a time of day into a `DATE` key of a table with revisions, which is [now refused](bugs/post-rounds-nanoseconds.md). It inserts the same date without one, and its deletes are unchanged.
