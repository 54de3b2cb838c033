# Sinks to PostgreSQL and to a webhook

**Problem.** Alerts reached a case tool only through Kafka or a script, and a `UNION ALL` of rules was refused for want of a key. Only the chosen options were built, and no speed was measured.

| question | chosen | not chosen |
|---|---|---|
| Where a table's position is | In the same transaction as its rows, compared and set | In Dunlin, with upserts: a writer that was paused could then put old values back |
| A webhook's repeats | The receiver skips the versions that it has seen. A request may then hold any run of versions | One request and one idempotency key for each version: with 20 ms epochs, a receiver 100 ms away never catches up |
| A key that Dunlin cannot prove | It only places and indexes. Kafka then gets each change as an event with its whole row | Upserts under a key that is taken on trust: if two rows share it, the delete of one removes both, with no sign. A hidden `DISTINCT ON` view is right, but stores every row again |
| A row in error | The table's sink stalls, as a read of the view fails | NULLs in its place would be a wrong answer |
| Where a sink with no snapshot starts | `CREATE SINK` subscribes once, which makes the shards keep changes, and logs that version | Where its writer first subscribes: alerts of the first half second would be lost |

## Left to do

- A stalled table's sink takes a whole snapshot at each try until the bad row is right. It pauses for nine times as long as it waited for the last, which has no test.
- A receiver's limit on a body's size stalls the sink at a larger version.
- Requests are not signed, and `https` has no test.
