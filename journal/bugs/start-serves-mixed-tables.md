# A start served the tables that the last upgrade had mixed up

Found by an independent tester (a model) of the first fixes to the upgrade, as part of [tables that held each other's rows](upgrade-swaps-tables.md).

**How it showed.** Folders of format 4 were opened by 89464723, and then by this version. With three tables of one shape, `credits` was empty and `debits` had its rows.
Where the widths differed, a read gave `XX000`. Where the last table had rows, both versions stopped on a bug at every start.

**Cause.** 89464723 rejected, in its replay, a view that format 4 had taken. So every later table got a lower id, and stores go by id.

**Fix.** Checkpoints keep every definition and order until the first recap, which takes 256 KB of them. Before a folder of format 5 changes, `MisnumberedTables` runs them by the rules of both releases,
up to the first notice that only format 5 writes. If format 5 skipped a number, and a table that it numbered otherwise still exists, the node names those tables and does not start.
The folder stays readable by 89464723. An operator with no copy can accept it, since the other tables are sound.

The roster decides whether to look, and not the folder's format. An independent tester (a model) of this fix found that 89464723's `salvage` wrote its own roster into a folder of format 4, which then started mixed up.

A node on which 89464723 merely started is refused too, which that tester reported as wrong. Its rows are sound, but that start rewrote its roster, which no longer says that it is from format 4.
With the folder accepted, the tables came up right in two runs and mixed up in three, as one roster or the other won. So the refusal stays. With that folder moved aside, they were right, and the message now says to do that.

**Test.** `UpgradesTest.tablesThatTheLastUpgradeMixedUpAreRefusedUntilAccepted`, on a folder that the two releases wrote, and `Format5CheckTest`. The fixtures `format-5` and `format-4-then-5` must still open.

**Cost.** One start plans the views of format 4 twice more, which was not measured. A table that 89464723 created itself in such a cluster, before its first view, is named too, since its definition looks the same.
Definitions that are only in the log's tail are not looked at.

| option | why not |
|---|---|
| Give the tables their first ids back | Writes since that upgrade went to the wrong ids. A store adds up its rows, so they cannot be told from the older ones |
| Do so if 89464723 never served | No node knows that by itself. Some shards may have been converted meanwhile, by another table's key, and their inputs deleted |
| Refuse only those tables, in a running cluster | The folders would have format 6 by then, and a shard that has a store of no table cannot be opened at all |
| Compare the stores' widths and types | It finds only what already fails with an error, and not the tables of one shape |

## What no start can tell

A recap keeps the catalog and the plan, and the notices before it are then dropped. Take two histories. In one, format 4 creates the view, `credits`, `debits` and `disputes`, and fills the first two.
In the other, the view is refused, and the same rows go into `debits` and `disputes`. After 89464723's recap both have the same catalog, the same tickets and the same rows under the same ids.
Outcomes of writes name no table. The second is a sound cluster, which must start, so the first starts too. `mixed_tables_after_recap` shows it.
