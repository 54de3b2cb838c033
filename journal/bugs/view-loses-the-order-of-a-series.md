# A materialized view loses the order of its series

**Found by** a model that checked [the fix to the order of series](series-and-unions-lost-their-order.md). It is still open.

**How it showed.** `TABLE v` gave the elements of `SELECT unnest(a) FROM t` sorted.

**Cause.** A view stores only an order that an `ORDER BY` asked for.

**What failed.** A view of a series over one keyed relation stored the key and the place as sort columns, marked as unasked so that large reads need no sort. The script passed, but the change was undone.
With a million elements, `TABLE v` still came in no order, since only results of up to 10,000 rows are tidied. A left join of that view got `54000`, where `5074c773` answers it.
Sorting every read would refuse more. Rows with no key would also need a rank's state in the view.

**What is left.** A fix needs a sort that can spill to disk.

**Test.** `stated/test_view_loses_the_order_of_a_series.py`.
