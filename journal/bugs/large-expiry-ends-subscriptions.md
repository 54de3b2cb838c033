# A large expiry ends a view's subscriptions

**Found by** two independent testers (models) of views.

**How it showed.** A day with 720,000 groups left a view, or 4,500 narrow rows expired that a view joined to rows of 64 kB. On heaps of 256 MB, subscribers got `55000`, and `72000` when they resumed.

**Cause.** Expired rows come from the view's own operator. One shard met the bound on a pass after others had dropped their rows, so the view had no last version to take a difference from.

**Fix.** As an epoch moves a horizon, the tables' stage samples what each subscribed view would show of the rows that leave. If that is too much, it orders the halt, which reaches every shard before it drops anything.
Subscribers then cross the rebuild as after any flood. Rows whose time or window has passed come as `expire`, with the cause `expiry`.

| option, argued and not built | |
|---|---|
| Size a step by the views' bytes | A window cannot be split |
| Pack the expired rows, or write them to the history in parts | The tree holds an epoch whole in memory |
| Let subscribers compare the two versions, with no rebuild | One that is a few seconds behind could not |

The first sample sized its arc by a scan's cost, which counts a wide row as hundreds, and so met no row. It now widens the arc until it has enough.

**What is left.** The view is still rebuilt, and the difference also holds the writes that it has missed.

**Test.** `LargeExpiryTest`.

**Cost.** Each step reads about 256 rows of a subscribed view for each pass's worth that it stores. That was not measured. A view is rebuilt from seven eighths of the bound on, with all that share its operator.

## Window functions, and a few wide rows

An arc gives each key the same chance. It missed 150 rows of 1 MB among 100,000 narrow ones, and a window function was not sampled at all, since one partition may be too large for a turn. On heaps of 256 MB, both ended subscriptions with `55000`.

| option | why not, or why |
|---|---|
| Read a longer arc. Argued, not built | Every step of every subscribed view would pay, and a larger store would hide the rows again |
| Weigh all rows that leave. Argued, not built | A rule shows few of its groups, so each window would be read twice for nothing |
| **Also pick keys by their size. Chosen** | A run's index gives the block at any byte, so `SampleBySize` takes 32 picks for each pass's worth. Each says how much its key shows for a stored byte |

Other operators read only the picks that fall on a wide row. A window function is computed over the first batch of each picked partition, so a view that keeps only a partition's first rows is not rebuilt for nothing.
Both known issues' tests then passed on real nodes, once each, and `LargeExpiryTest` has their cases. Rows that are in no run yet are not picked, and the picks' cost was not measured.

## A view that shows no time

Such a view, as a count by merchant, got its whole difference as `delete` with the cause `query`, even with no write at all.

**Fix, in part.** Each shard knows when a table was last written, and now also keeps the gap between two writes in which a query version took over. So the answer does not depend on how late a subscriber reads.
The subscriber's node asks all shards whether the view's tables were written between its last rows and the switch. If none was, the queries are the same and none reads `now()`, only expiry can have made the difference, and all of it is named so.
Any doubt gives `query`, as before: a shard that has since been opened at a later checkpoint, a node that did not see the switch, or over 16 later switches between writes.

**Test.** `LargeExpiryTest` has three such views, which failed without the fix, and holds that a missed delete or a replace is no expiry.

**Cost.** One question to all shards for each subscriber that crosses such a rebuild. Nothing stored has changed.

**What the attempt did not reach.** With a write during the rebuild, as under any steady load, the rows still come as `delete`. `flooding_expiry_is_called_a_delete` now shows that case. Its first form passes, and is a control.

| option, argued and not built | |
|---|---|
| Rebuild the view at the expiry's version first | Shards keep a few seconds of versions, and none across a failover. A rebuild can take hours |
| Hold writes until the view is back | One view would stop its tables for that long |
| Name the deletes if the writes were all inserts | An insert removes rows too, under `HAVING`, `NOT EXISTS` or an outer join, or from an aggregate that shows no key. Corrections would stay uncovered |
| End those subscriptions with `55000` | It would bring this bug back for every copy of such a view, which is right today |
