# A COMMIT that failed kept its earlier definitions

**How it showed.** A block dropped a materialized view and created it again with a query that could not be built. `COMMIT` gave `40003`, and the old view was gone. A new column likewise stayed when the block's writes lost a race.

**Cause.** A commit's decision could hold neither a backfill nor rows wider than their table, so such a commit went in steps.

**Fix.** Two phases. `Definition.Prepare` makes a dry run of the whole batch on every node, reserves its relation numbers, and builds the views that would be left. Those stay up to date and out of the catalog. The shards store the new columns, which no catalog lists yet.
The decision then applies the batch with the same numbers, and switches in one version. Whatever drops abandoned uncommitted relations also undoes a preparation. `CommitOrder`, with its rules for which step may go first, is deleted.

| what else was considered | why not |
|---|---|
| Build under hidden names, and rename | A replace must keep its subscribers, and texts and grants go by name |
| Build once as a trial, then go in steps | The second build, a lost row or a dead node could still stop it halfway |
| Add the column to the catalog, and hide it from sessions | Sources, subscribers, backups and large writes would each have to hide it, and cope with its removal |
| Refuse such transactions | `ADD COLUMN` with an `UPDATE` is the commonest migration |

**A trap.** Shared aggregates keep a measure after the view that added it has gone. After a rollback that measure would read a column that no longer exists. So a prepared view over a widened table extends no older operator, and nothing else is planned meanwhile (`PreparedBuilds`).

**Costs.** Old and new views exist side by side until the decision. While a column is prepared, each shard waits for an epoch's barrier before it closes that epoch, and another large write to that table gets `40001`, as it does when it races an `ALTER TABLE`.

**Tests.** `RollbackTest.aCommitThatFailsLateKeepsNothing`, and `PreparedCommitTest` in the simulator.
