# The cause of a change

**Problem.** Only a row that left was marked as `expire`. A monthly total that expiry lowered came as `replace`, like a chargeback, and a rule for refunds with no
payment fired with a plain `insert` when the payment expired. Every such change must be told apart, and programs that follow the released manual must keep working.

All options were argued, and only the last was built.

| option | |
|---|---|
| New values of `_op`, such as `expire_replace` | A released program that switches on `_op` would fail or lose changes, and its copy would be wrong. The number of ops doubles |
| A marker row before each version of expiry | The same for a program that takes every row but `progress` as a change. A sink's consumer of one partition would need a marker there, which compaction moves |
| Document that every fourth version is expiry | False after a skip, and it would fix the sweep's schedule in the interface |
| A new column or JSON field for all | SQL programs read columns by position, and JSON mappers often refuse unknown fields |
| **A cause for each row, beside `_op`** | SQL and HTTP ask for it. The Java client, a sink's header and the console always have it, since nothing there can break |

The causes are `snapshot`, `write`, `expiry` and `query`. A flag with two values would have called a sink's second snapshot, or the difference after a suspension, a
correction, though either may hold expiry.

The cause is given for each row, and not for each version, because the Java client and HTTP join the versions before a skip into one. The interface says nothing of how
rows are found, so it holds when whole slices of time leave at once. That needs only what the sweep has today: no version mixes expiry with a write or a switch.

The cause costs the shards nothing. The gateway works it out from the epoch's number and the catalog's `TableDates`, once for each version that has rows. Those remember the last 256
retentions that have ended. A resume from before all of those, while no older retention still runs, would get `write`.
