# Expiry stalls an idle sink at an upgrade

Found by an independent tester (a model) of the fixes to sinks and subscriptions. It was a regression.

**How it showed.** Nobody wrote during an upgrade, but old rows of a table expired. A view's sink with `snapshot = 'false'` needed `accept_gap`, though none of them was in the view.

**Cause.** [`UpgradeGap`](upgrade-skips-a-brief-row.md) counted each version that changed one of the view's tables.

**Fix.** If all those versions are expiries, and `ExpiryEffects` finds in the plan that they can only take rows away, the snapshot hides nothing, and the sink goes on. That covers filters, unions, inner joins, `DISTINCT`, short windows, and any step whose deciding input has lost no row.

**Test.** `ExpiryEffectsTest`, and the control of `expiry_stalls_a_sink_at_an_upgrade`, which is the case that first showed it.

**Cost.** The sink reads all the expired rows of the gap once.

## What is left

In other views, such as a `count` over all rows or `NOT EXISTS` of an expiring table, one expiry can bring a row or a value and the next take it away. No operator has state for those versions, so the sink stalls. `expiry_stalls_a_sink_at_an_upgrade` shows it.

Holding the horizon until the sink has its snapshot would close this. It was not built: a suspended view or a dead destination would stop a table's retention, and a time limit brings the stall back.
