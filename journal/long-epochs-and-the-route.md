# Long epochs and the write route

## The problem

Flink with Kafka did about twice our events for a CPU-second on Nexmark's q4 to q7. [Earlier work](cost-at-the-highest-rate.md#beside-flink) put that down to keeping every row in a table.
**That was mostly wrong.** At 120,000 events/s, q5's event loops and workers took about 9 of 14 µs, and its operators and table about 2 of those. The rest is paid for each write and each epoch, in threads that wake with cold caches.

Flink's results are over a second late, since it batches. An operator who could wait as long had `--epoch-millis`, but that saved little: each write still had a record on each shard.

## Bounds

One run of q5 on three nodes, which shared four cores of a busy machine with the generator. Five settings took turns of 4 s, three times each. Answers were not checked. The settings are in `6cf2ac876`.
Figures are µs for an event, in the event loops and the workers. Merges and checkpoints come in bursts that are longer than a turn, so they are left out.

| setting | three turns |
|---|---|
| the defaults, with epochs of 20 ms | 7.3, 8.8, 8.8 |
| every write takes the [route](../docs/internals/write-route.md) | 6.1, 5.3, 8.8 |
| epochs of 500 ms | 6.3, 5.5, 4.7 |
| **both** | **2.1, 2.1, 1.9** |
| a table with no key skips the lookup of new rows, which is unsafe | 8.7, 9.8, 9.4 |

With both, all threads but the compiler took 5.1 to 6.1 µs, against 11.9 to 14.9. The lookup has 0.4 µs in the profile, which these turns cannot show.

## The choice

| option | verdict |
|---|---|
| The route for every stream, by default | It saves up to two fifths of these threads' time where cores are idle anyway, and [triples the wait for an acknowledgment](log-first.md#large-writes-on-one-hop-go-directly-again) where they are not |
| Longer epochs by default | Results would be ten times as late, and their p99 comes first |
| A switch of its own | Nobody would want long epochs without it, or it without them |
| **From `--epoch-millis 200` on, every stream of bulk writes takes the route** | Chosen |

A lone write, and one of under 32 rows, still goes directly. So a client that waits for each answer is as quick as before.

## What it gains

Both builds had `--epoch-millis 200`, on the same four cores. Each row is one pair of runs. The figure is µs for an event in all threads but the compiler's, 30 to 55 s after the start.

| | before | after | |
|---|---|---|---|
| q5 at 160,000/s, one after the other | 11.0 | 7.7 | The later run's answers were right. The earlier was ended before its check |
| three core queries at 50,000/s, side by side | 24.7 | 21.1 | Both right. Only the later was sustained, with a p99 of 716 ms and acknowledgments after 238 at p50 |

The compiler took another 5 to 13 µs in those runs. With it, the core queries were level, at 30,000 events for a CPU-second.
Three earlier pairs at 80,000/s, on overloaded cores and with the compiler counted, gained 4% in q4, 33% in q5 and 27% in q7, with right answers. Flink was not run beside any of these.

**The defaults gain nothing from this, so with them the goals beside Flink stay missed.**

## What is left

| | |
|---|---|
| Long texts | A bid's 64 characters are made into a string twice, and the collector copies it once. A profile of q4 puts that at about an eighth. A column of plain bytes was not built |
| A needless move | In one overloaded run of q4, the planner moved rows as it does for a hot key. We guessed that a long epoch made the growing side look settled, but a test of that passed without the fix, which was dropped. The cause is unknown |
