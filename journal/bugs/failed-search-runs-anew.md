# A named write whose search has failed runs anew

**Found by** an independent tester (a model), with writes that fail only while another client keeps one row in their way.

**How it shows.** A `DELETE` or `UPDATE` under an idempotency key fails in its `WHERE`, as by a division by zero. So does the query of an `INSERT`. Once the row is corrected, a repeat under that key succeeds and changes rows.
G3 promises the first answer, and a write that fails in its `SET` or on a constraint does get that. Nothing counts twice, and the repeat's own answer is true. The release `5a00cb2b` does the same.

**Cause.** Only a write that fails its trial logs a refusal. A search fails before that, so it leaves no outcome under the key. This was read from the behaviour and from `PendingWrite`, and not traced.

**What is left.** It is open. Either the session logs a refusal for such an error, or G3 says that a write may run anew if nothing of it was saved, as a transaction does.

**Test.** `failed_search_runs_anew`, among the known issues.
