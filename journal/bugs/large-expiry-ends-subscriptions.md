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

**What is left.** The view is still rebuilt, and the difference also holds the writes that it has missed. A sample can miss a few very wide rows, and window functions are not sampled. Then subscribers get `55000` as before. `expiry_of_a_partition_ends_subscription` shows that with 150,000 rows, and not with 60,000.
A view that shows no time, such as a count by merchant, still gets its whole difference as `delete` with the cause `query`. To part the expiry from the missed writes would need the view at the expiry's version, which no rebuild computes.
The whole difference could be named if no table had been written meanwhile, but only each shard's memory knows that.
Ending those subscriptions with `55000` instead was weighed, and not built. It would bring this bug back for every copy of such a view, which is right today. So `flooding_expiry_is_called_a_delete` stays open.

**Test.** `LargeExpiryTest`.

**Cost.** Each step reads about 256 rows of a subscribed view for each pass's worth that it stores. That was not measured. A view is rebuilt from seven eighths of the bound on, with all that share its operator.
