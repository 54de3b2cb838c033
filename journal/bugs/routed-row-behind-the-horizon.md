# A routed row behind the horizon was acknowledged and dropped

**Found by** reading how two changes of one day met: the [write route](../write-route.md) and expiry by horizons. No release had either.

**How it showed.** A table's retention was made longer. A one-row write on the route then had a time inside the new retention, but before the horizon that the old one had left.
It was acknowledged, and the table left it out as expired. Sent by itself, it gets `23514`.

**Cause.** A lone piece is judged by `Table.clockFor`, which is never behind the horizon. `PieceBatch` judged a run of pieces by the shard's clock alone.

**Fix.** It uses `Table.clockFor` too. Nothing else was tried.

**Test.** `WriteRouteTest.aRowBehindTheHorizonIsRefusedAfterTheRetentionHasGrown` got a success without the fix.
