# A restored repeat lost its count

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A named `UPDATE ... WHERE id IN (...)` was saved, and some of its keys had no row. After a column's rename and a restore into fewer shards, its repeat got `40003` or `72000`, and advice to look for missing rows.

**Cause.** A shard lists the rows that it touched only if they are not all of its piece. A recall brings no keys, so a restored shard could not add up old shards of both kinds.

**Fix.** It answers with the listed rows, and with the ranges of the old shards that list none. The gateway has the write's keys, and counts those in the ranges.

**Test.** `fixed/test_restored_repeat_loses_its_count.py`.

**Cost.** The answer to a recall has one more form. It is never stored.
