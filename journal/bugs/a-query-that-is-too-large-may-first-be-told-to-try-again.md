# A query that is too large may first be told to try again

**How it showed.** On a busy machine, `WideRowsTest` got `53200`, "other queries have taken a node's memory", where it expected `54000`. No other client was there.

**Cause.** Its two queries, run 25 times on nodes that printed their accounts at each refusal, gave `53200` 4 times in 50. The refusals were of two kinds:

- On the gateway's node, queries held 1 to 23 MB, and all requests together 111 to 130 MB of a joint limit of 121. The rest can only be the same query's parts, which had come from other shards.
- On another node, all queries held 64 MB or more of 64, and this one 27. The rest was most likely the query before it, whose client had its error while its shards were still stopping.

So which limit a query meets first is a race, and both answers are in the manual. Nothing is lost, and a repeat gets `54000`.

**Fix.** The message no longer blames other queries. The test follows the error's advice: it repeats a query on `53200`, up to 20 times, and must end at `54000`. A success or any other error still fails it.

**Not done.** One account for each statement, across shards, answers and sessions, would give `54000` in the first case. It would not in the second.
