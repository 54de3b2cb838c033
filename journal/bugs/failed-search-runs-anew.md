# A named write whose search has failed runs anew

**Found by** an independent tester (a model), with writes that fail only while another client keeps one row in their way.

**How it shows.** A `DELETE` or `UPDATE` under an idempotency key fails in its `WHERE`, as by a division by zero. So does the query of an `INSERT`. Once the row is corrected, a repeat under that key succeeds and changes rows.
G3 promises the first answer, and a write that fails in its `SET` or on a constraint does get that. Nothing counts twice, and the repeat's own answer is true. The release `5a00cb2b` does the same.

**Cause.** Only a write that fails its trial logs a refusal. A search fails before that, so it leaves no outcome under the key. This was read from the behaviour and from `PendingWrite`, and not traced.

**Fix.** Every try registers its name on one shard before it sends a row, and the first registration wins. A try whose search fails now registers too, with its error, and any later try finds that and throws it.
If another try has registered in between, the failed one asks the shards for that one's answer, as a failed repeat always did. That also closes a race: a slow first try could be saved after its repeat had been told of the error.
The new test found the same gap for a `NOT NULL` or a `CHECK` on the rows that an `INSERT`'s query gives: the gateway refused those after the registration, and asked no shard. They are now checked before it too.

| other options | |
|---|---|
| Log a refusal on every shard, as a failed trial does | It costs a record on each shard, and the registration has the same effect with one |
| Weaken G3 | A client that gets such an error may go on under a new key, and a late copy of its first request would then count too |

**Cost.** Such an error waits for one more sync, and a named `INSERT` of a query checks its cells twice. A corrected statement under the same key now gets `22023`, as the guide has always said.

**What is left.** An `UPDATE` or `DELETE` that is too large for one read registers before it reads its pages. After a failure there, the shards refuse all repeats, but with `22023` and not the first error. `LargeWritesTest` checks that they change nothing. To register later would let a stage begin under a name that may be another request's.
Two tries that run at once can also get two errors, if the row fails only the one that registers second. That one asks the shards, which then refuse the first with `22023`, and no error is kept.
Later repeats get one or the other, by the row as it is then. Nothing is saved. A later tester (a model) found this, and its test is `racing_tries_get_two_errors`.

**Test.** `FailedRepeatsTest.oneWhoseSearchHasFailedGetsThatErrorThoughTheRowIsCorrected`.
