# A history of a view

## The problem

A trial as a fraud platform could not answer a dispute: what did this view say at 10:05, and why did that change? A subscription has no time and no old row, and nothing kept an alert that was later withdrawn.

## The design

`CREATE SINK s FROM view INTO history` is one more kind of sink. It has two ordinary tables, which only it may write: the history, and a state table with the view's last recorded rows and the position.
Each delivery is one transaction that compares and sets that position, as a subscription to PostgreSQL does. Both now share `ConnectorTransaction`. So there is no new protocol, and backups, dumps, grants and retention need no new code.

## Options

None of the losers was built. They lost on the arguments here.

| question | chosen | other | why |
|---|---|---|---|
| the old row | read it from the state table | have shards keep both halves of each replace | The state also turns a snapshot into its true difference. Without it each gap, restore or new column would record every alert as new again |
| exactly once | compare and set a position | a key that makes a repeat harmless | The order within a version differs between fetches, and half a snapshot would show |
| the position's place | the state table | the hidden table of connectors' progress | A large commit hides its tables while its rows move, which would hold up every connector |
| the row's form | `json` | the view's own columns | A replace may change those. `jsonb` would stall the sink at values that it cannot hold |
| missing changes | record a gap, and go on | stall, as a webhook does | Changes are kept for an hour, so a stall loses more. The gap is a row, so nothing is silent |
| the time | when the sink's node finished the version | a logged time for each version | That would be in every epoch's path. The price is `late`, for versions that the node does not remember |
| the start | `CREATE SINK` waits for the first snapshot | return at once | An alert that came and went before the snapshot would be missed |

## Measured

Four nodes shared four cores with a test run, on a busy machine, once each. The times are only rough.

| case | result |
|---|---|
| a plain `INSERT` of 400,000 rows, for scale | 11 s |
| the first snapshot of those | 49 s |
| one correction of 100,000 rows | 12 s |
| a replace that changes or removes all 400,000 | 77 s |
| six writers of skewed keys, while the sink's node was frozen for 9 s and later killed | all 3,117 changes equal to those of a subscriber, each old row the last new one, and 83 `late` |

So one writer records about 8,000 changes a second there. It reads each key of both tables before it writes, and waits for each commit. To send small deliveries with no read of the history, and to overlap them, are the next steps if that is too slow.

## Under faults

`dunlin chaos` keeps a history of a view that two clients replace all through the run. Its rows must be just the changes that a subscriber was given, each with the right old row, and DuckDB checks that subscriber. A gap counts as a breach there.
With seed 8341, all 4,543 changes were there once, through a partition, copied and old disks, a doubling of the cluster and a kill of all nodes. With no faults, the p99 of freshness was 1.9 and 1.8 s with that sink, and 1.8 s twice without it, on four busy cores.
The simulator runs no connectors, so it has no history.

## Authors

A definition takes its views' ids when it is logged, long before they go live, and a prepared commit does too. So `Signatures` maps those ids to the author and the command's time, and no build has to carry them.
