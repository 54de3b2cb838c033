# A widening that only waited stopped all new views

**Found by** an independent tester (a model) of the [pause of new views](new-views-starve-a-widening.md), which had caused it.

**How it showed.** A widening waited for an idle transaction with an uncommitted view. Two old views over its table were dropped. Each `CREATE VIEW` and `CREATE INDEX` over it then waited for that transaction too.

**Cause.** Any three different sets of views counted as starvation, also ones that only shrank.

**Fix.** After the first, a lost try counts only if it meets a view that no earlier one has met (`LostTries`).

**Test.** `LostTriesTest`. The tester's script on node processes passes too.

**Cost.** None. If two new views do come during such a wait, later authors still wait for that transaction, as the guide says. `pg_stat_activity` shows no `wait_event` for them.
