# Two wrong clocks of five emptied a table, and brought deleted rows back

Found by independent testers (models) of the promises and of faults.

**How it showed.** With two right nodes down, a retention of 30 days removed rows that were seconds old, and their tombstones.

**Cause.** The cluster's time needed a majority only of the nodes that were up.

**Fix.** It needs a majority of the members.

**Test.** `WrongClocksTest`.

**Cost and what else was tried.** Expiry stands still while half of the members are down or own no shard.
