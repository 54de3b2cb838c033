# The field's names

**Problem.** The code had a private vocabulary, so a newcomer could not tell what a class did from its name. Live input was applied by `Replay`, and a Paxos instance was a `Sitting`.
Older entries of this journal keep the old words, and the tables here translate them.

**Method.** Types, and variables named after them, were renamed through the compiler's own resolution, since many simple names occur in several packages and a textual replace would have mixed them up.
Words with one meaning were replaced in every identifier, comment and page of the manual. Strings and constants were left alone, so stored formats, options, metrics, thread names and system tables keep their names.

**Left as it was.** In prose, *cut*, *notice*, *word*, *build*, *shadow*, *threshold*, *trial* and *sweep* also have their everyday meanings, so each use must be read. *Roster* stays, as the short word for a cluster configuration.

## Words

| old | new |
|---|---|
| `heir` | `standby` |
| `hub` | `eventLoop` |
| `parcel` | `exchangeMessage` |
| `recap` | `catalogSnapshot` |
| `Keeper` | `CheckpointThread` |
| `Sentry` | `MembershipThread` |
| `Foreman` | `BackfillCoordinator` |
| `Rulebook` | `CatalogStateMachine` |
| `Lookout` | `StatisticsCollector` |
| `Inlet` | `ExchangeInput` |
| `Doorway` | `LinkListener` |
| `Lobby` | `PendingConnections` |
| `Switchboard` | `LinkRouter` |
| `Courier` | `VoteRouter` |
| `Tempo` | `TimeoutScale` |

## Types

| old, under `dev.dunlin` | new |
|---|---|
| `checkpoint.Replica` | `CheckpointReplica` |
| `checkpoint.Term` | `HolderTerm` |
| `dataflow.Backlog` | `DeferredInput` |
| `dataflow.Feed` | `Edge` |
| `dataflow.FeedIndexes` | `EdgeIndexes` |
| `dataflow.Fuse` | `FanOutLimit` |
| `dataflow.Holder` | `OperatorInstance` |
| `dataflow.JoinHolder` | `JoinInstance` |
| `dataflow.RepeatHolder` | `RepeatInstance` |
| `dataflow.StateHolder` | `StatefulInstance` |
| `dataflow.Stretch` | `DeferredBatch` |
| `dataflow.Survey.ThresholdStep` | `PrefilterStep` |
| `dataflow.ThresholdAdvisor` | `PrefilterAdvisor` |
| `dataflow.ThresholdDesign` | `PrefilterDesign` |
| `dataflow.ThresholdMove` | `PrefilterMove` |
| `dataflow.ThresholdOrder` | `PrefilterOrder` |
| `dataflow.Thresholds` | `Prefilters` |
| `dataflow.TimeTestHolder` | `TimeTestInstance` |
| `dataflow.match.Term` | `CompiledExpression` |
| `dataflow.match.Terms` | `CompiledExpressions` |
| `dataflow.normal.Arm` | `FilterProject` |
| `dataflow.normal.Step.Keep` | `Materialize` |
| `dataflow.normal.Step.Threshold` | `HavingPrefilter` |
| `dataflow.threshold.Cells` | `PrefilterCells` |
| `dataflow.threshold.ThresholdState` | `PrefilterState` |
| `engine.Lane` | `TrafficClass` |
| `engine.Run` | `TermRuntime` |
| `engine.Run.Trunk` | `RoutedSender` |
| `engine.build.Runaways` | `ViewLimits` |
| `engine.build.Stride` | `BackfillPacer` |
| `engine.epoch.Notices` | `ControlRecords` |
| `engine.epoch.Replay` | `LogApplier` |
| `engine.gateway.Budget` | `WriteAdmission` |
| `engine.gateway.CommittedStages` | `CommittedStagingTables` |
| `engine.gateway.Crossing` | `ReplacementDiff` |
| `engine.gateway.Desk` | `GatewayContext` |
| `engine.gateway.Gathers` | `ScatterGather` |
| `engine.gateway.Outlet` | `SubscriberBuffer` |
| `engine.gateway.Strand` | `ShardWrite` |
| `engine.message.BuildOrder.MoveThreshold` | `MovePrefilter` |
| `engine.message.Command.Notice` | `ControlRecord` |
| `engine.resident.Headroom` | `ResourcePressure` |
| `engine.resident.Horizon` | `ReadFrontier` |
| `engine.resident.Resident` | `LocalShard` |
| `engine.resident.Residents` | `LocalShards` |
| `engine.resident.WarmReplicas` | `WarmStandbys` |
| `engine.rules.Ledger` | `CatalogHistory` |
| `engine.rules.Minutes` | `CatalogDelta` |
| `engine.rules.Rules` | `EpochCatalog` |
| `engine.shadow.Backlog` | `MigrationBacklog` |
| `engine.shadow.Shadow` | `MigrationReplica` |
| `engine.shadow.ShadowMessage` | `MigrationMessage` |
| `engine.shadow.Shadows` | `MigrationReplicas` |
| `engine.shard.History` | `ChangeHistory` |
| `engine.shard.Producers` | `DeduplicationStore` |
| `engine.shard.ShardWorker.Trunk` | `ExchangeSender` |
| `engine.shard.Stages` | `StagingTables` |
| `log.History` | `RecordIndex` |
| `log.Manifest` | `LogManifest` |
| `log.Replica` | `LogFollower` |
| `membership.Desk` | `ProposalQueue` |
| `membership.Petition` | `ChangeRequest` |
| `membership.Pledge` | `AcceptorState` |
| `membership.Sitting` | `PaxosInstance` |
| `operators.aggregate.Term` | `AdditiveTerm` |
| `plan.Stage` | `StagingTable` |
| `segment.Manifest` | `SegmentManifest` |
| `segment.StateTree` | `LsmTree` |
| `serve.copy.Cells` | `TextCells` |
| `sql.inspect.Cells` | `CatalogCells` |

## Packages

The redesign that lets three replicas run a shard needs the shard as its unit, so `engine` was split by what replicas must agree on. The connectors left `server/serve` at the same time. No behaviour changed.

| old | new |
|---|---|
| `engine.message`, `engine.rules`, `engine.shard` | `engine.machine.protocol`, `.catalog`, `.shard` |
| `engine.epoch`, `engine.resident`, `engine.shadow` | the same names under `engine.replica` |
| `engine.build` | `engine.control` |
| `engine.hosting` | `engine.gateway.hosting` |
| `serve.kafka`, `sink`, `subscription`, `upstream`, `registry` | the module `server/connect` |
| `serve.json`, `wire`, `transaction`, `room` | the module `server/rows` |

The sessions and the connectors imported each other. An interface in `serve` for the connectors to implement would have had to carry their status types too. What the connectors took from the sessions was small (defaults, the clock and a probe of keys), so that moved down into `server/rows` instead.
