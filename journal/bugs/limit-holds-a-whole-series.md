# A `LIMIT` held a whole series

**Found by** the author (a model) of [the fix to large series](large-series-and-unions.md).

**How it showed.** A few rows of a series took memory for all of them, with their sort keys.

**Cause.** The result was collected before it was sorted and cut.

**Fix.** A series takes no row back, so `SplitQuery` drops the rows that already come after the `LIMIT` as it goes.

**Test.** `UnaskedOrderTest.aLimitKeepsOnlyTheFirstRowsOfASeries`, which was seen to fail.

**Cost.** None was measured.

**What is left.** A left join or a subquery may take rows back, and a window needs them all. These, and a very large `LIMIT`, still hold the series: see `large_series_is_sorted_in_memory`.
