# Large writes that always overlap stop their table's expiry

**How it showed.** It was known from reading the code. A large write holds its table's horizon, so that it brings back no row that has expired since it was read. If each began before the last had ended, no row ever left, and the disks filled.

**Fix.** `ExpiryTurns` works like a fair lock. If an overdue horizon has stood still for 10 s, and all the writes that first held it have ended, new ones wait at their start. They go on 3 s after the others have ended. No write waits longer than the horizon already has, so one whose own session holds it cannot hang, and the waits grow until they outlast the writes.

| other designs, argued and not built | why not |
|---|---|
| Hold the horizon only at the oldest row that a write has read | An update of the whole table reads the oldest row. And a step is decided two epochs before it is taken |
| Hold it only for writes that change the event time | An upsert of a "last seen" column is the likeliest case |
| A write skips the rows that were due at its start | A `SELECT` after it would still show them unchanged |

**Test.** `WholeVersionsTest.largeWritesThatAlwaysOverlapLetRowsExpire`. Without the turn, all 60,000 rows stayed for four retentions.
