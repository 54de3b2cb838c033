# A dropped column still decides ties

**Found by** an independent tester (a model) of other systems' bug reports.

**How it showed.** An as-of join picked the rate 12 and not 10, by the values of a dropped column. So did `row_number()`, `first_value` and `DISTINCT ON`.

**Cause.** Ties go by all columns of the input, and a scan has the dropped ones too.

**Fix.** A table in `FROM` now has NULL in its dropped columns, so no step of any query can see their values. A drop gives a new query version to each view whose ties the column may break, or it would differ from its query.
The report advised leaving the column out of the join's order, which would have missed the other three.

**Test.** `DroppedColumnsTest`, four cases of which failed by this.

**Cost.** Such a drop waits for those views' backfills. None is needed if the table's key comes before the column.
