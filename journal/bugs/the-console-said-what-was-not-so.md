# The console said what was not so

An independent tester (a model) found the first five. The others are of the same kind, and were found by reading each text that the console can show.

| it showed | cause | now |
|---|---|---|
| "taking writes" while a full disk refused all | The overview had only `ready`, where `/readyz` also looks at the room | "refusing writes", with the way on |
| "No query yet" in an outage | A list that had never loaded looked like an empty one | "Not known", in all three lists |
| "dropped" after a revoke | A user's list has only what she has a privilege on | It asks the node why the view is gone |
| "live" for a view whose reads fail | `live` means that a view is kept up to date, also with rows in error | "failing", or "unchecked" until its errors are counted |
| nothing, after leaving the editor during a write | Leaving a page aborted its request and threw its elements away | The request and the editor last, the header tells the outcome, and closing the tab asks first |
| "taking writes" in an overload, or while no version came | Neither clears `ready` | "refusing some writes", and "stalled" after 8 s |
| "up" for a node that gave its shards away as too slow | The report lacked that | "slow" |
| "live" for a subscription with rows in error | | "rows in error" |
| a failure that vanished within 2 s | Two loops of one page shared the banner, and either's success hid it | Each loop has its own entry |

**Test.** Eight cases in `console-cases.js`, each of which failed on nodes of `8a6c6b5f`. The full disk, the revoke and the errors are real. The outage, the overload and the stall are answers that the test makes up.

**Cost.** The page of queries now selects `error_rows`, which scans the views that can fail. The node bounds those scans to a fiftieth of the time.
