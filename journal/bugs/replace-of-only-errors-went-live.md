# A replace whose rows were errors went live

**How it showed.** A rule was replaced with `at AT TIME ZONE (SELECT 'Europe/Pariss')`, `log(1, id)` or `repeat(s, 2000000000)`. The statement succeeded, the rule's alerts were deleted, and every read failed.

**Cause.** [The check of constants](bad-constant-went-live.md) judges the query's text. It cannot see a value that comes from a subquery or a table, or a mistake that its samples do not reach.

**Fix.** The backfill is judged, and not the text. A replace with a view that can hold errors waits for an order. The owner of the first shard counts that view's good and failed rows (`ReplaceChecks`), and the live version's too if there are failed ones.
It then logs the usual `KeepRows`, or `Refuse`. So the verdict is in the log, and needs no author. A replace is refused if it gives errors to a view with none, or takes the last good row from one with some.
It costs such a replace one scan and a few epochs.

**What else was considered.** Running the query once before logging it needs the whole result in memory, which a backfill does not. Refusing only when *every* row fails lets `amount > 1000 OR <mistake>` through, and that also makes each read fail.
Refusing any error, as PostgreSQL's `CREATE MATERIALIZED VIEW` does, would bar all edits of a view while one input is bad.

**Test.** `FailingConstantsTest.aReplaceThatWouldTurnAWorkingViewIntoErrorsIsRefused`.
