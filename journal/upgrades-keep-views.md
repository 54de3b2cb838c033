# An upgrade keeps the views

Every upgrade up to format 8 built all views again. With 3,000 views that [took](levels-and-upgrades.md#how-long-the-rebuild-takes) 75 s for a million payments and 4 minutes for five million, and it ended every subscription.
The reason was that faults of formats 4 to 7 had damaged views and left no mark. No such fault of format 8 is known.

## The choice

These options were weighed by reading, and only the last was built.

| option | why not |
|---|---|
| Rebuild all, as before | The time grows with the stored rows, and a large cluster has billions |
| Keep the old views serving, and replace each in the background | It doubles all state, and backfills views that nothing has changed |
| Convert the stores at the first start | It reads and writes all state too, though it needs no exchange |
| **Keep the stores, and have today's operators read them** | Each later change of an operator must keep its old store readable, and a function whose result changes needs a new name |

So `Upgrade(9)` only raises the level and takes a catalog snapshot. Views of plan version 8 run in the replay, and keep that version until they are replaced, rebuilt or restored.
Five places had asked "is this the newest level?" where they meant "are these views trusted?". They now ask `Level.trustsViews`, or compare with `FIRST_KEPT_PLAN_VERSION`.

## What guards it

The release of format 8 wrote four sets of folders and a backup. `every-kind` has 54 views and indexes in its checkpoints, and as many only in its log. `moved` has the forms that need many rows or a hot key: a prefilter, a spread join, a pre-aggregated join and an aggregate that is split by value.
The test compares them with that release's answers, retracts stored rows, and compares each view with its query. It also checks that no query version has risen, which a rebuild would cause.

The first try at `moved` got no prefilter: it had four `HAVING` rules, but the bound of one was on a sum that can fail. The script now asserts each form by `EXPLAIN`. A top-N with helpers is in no fixture.

## Measured

Three nodes of format 8, with one core and 2 GB each, were loaded by `dunlin bench --connect NODE --set full --history N --cards 200000 --rate 1000 --for 3s --warm-up 1s --seed 9127`.
They were stopped and started twice with no load, first with the same release and then with format 9. Each figure is one run on four cores of a busy machine, from the start of the processes until a write was saved and a view was read.

| payments | a restart of format 8 | the upgrade |
|---|---|---|
| 3 million | 6.6 s | 7.2 s |
| 10 million | 10.8 s | 10.4 s |
| 20 million, with seed 9311 and the new log | 11.4 s | 11.0 s |

All 3,000 views were live at their first query version. Twelve, drawn by a hash of their names, had the same rows as before.
In the smallest run they also equalled their queries after thousands of corrections and deletes. In the second, a query was too large to run once, so that check did not end, and the third did not try it.

`test_connectors_resume_over_the_upgrade.py` kills the real 0.8 while a Kafka source, a PostgreSQL subscription and three kinds of sink are busy. After the upgrade each row has passed once, with no new snapshot.
