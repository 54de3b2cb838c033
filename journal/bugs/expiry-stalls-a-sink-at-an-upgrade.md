# Expiry stalls an idle sink at an upgrade

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** Nobody wrote during an upgrade, but old rows of a table expired. A view's sink with `snapshot = 'false'` needed `accept_gap`, though none of them was in the view.

**Cause.** [`UpgradeGap`](upgrade-skips-a-brief-row.md) counts each version that changes one of the view's tables.

**Not fixed.** To leave expiries out would lose changes: in a view with `HAVING` or `NOT EXISTS`, one expiry can bring a row and the next take it away. A fix must tell from the plan that the view can only lose rows.

**Test.** `expiry_stalls_a_sink_at_an_upgrade`, which is expected to fail.
