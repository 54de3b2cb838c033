# Keeping an inner ORDER BY

SQL gives a subquery no order, but PostgreSQL keeps it, and people rely on that: a sorted view, and `LIMIT 3` over it. Dunlin gave other rows with no error.

## In the binder

The plan stays unordered. The binder carries sort keys as extra columns, and hands them to the steps that already take an order: the ranking under a `LIMIT` or `DISTINCT ON`, windows, `string_agg`, and the final sort.
Unused keys are pruned like any column, so no operator changed.

Refusing those queries was the cheaper option. It would also have refused every plain `SELECT *` of a sorted view, or else left that one wrong.

Where PostgreSQL's order depends on its plan, as after a join or a grouping, Dunlin takes the one that it usually gives. An inner order also breaks the ties of an outer one, since PostgreSQL does not sort rows that are in order already.
A longer order changes a row's peers, so `rank` and aggregates over `RANGE` keep their own, and `last_value` up to the peers becomes a window over the peers alone.

## A materialized view that is sorted by a column it does not show

`SELECT merchant FROM payments GROUP BY 1 ORDER BY sum(amount) DESC LIMIT 10` has to be read in an order that its rows do not tell.

| option | why not, or why |
|---|---|
| refuse it at `CREATE` | It breaks a common query that worked |
| run the view's query at each read | The first plan. A read of ten rows would scan every payment |
| make the key a hidden field of the relation | Subscribers and sinks would get changes in which nothing changes, and each interface would have to hide it |
| store it in the view's operator, and give it only to scans that ask (chosen) | `ViewPlan` projects it away by default, so subscribers, sinks and replaces are as before |

None of these was timed. One trap: a row whose condition has failed shows the error in its columns outside the key. If the sort column were the only such one, most readers would see a sound row, so `FaultCarrier` counts only the shown ones.

## The cost

A read of a sorted view is now sorted on one node, and so cannot be sent in parts. `ORDER BY NULL::int` drops the order for an export. The order of `VALUES`, a series, a window or a bare `DISTINCT ON` is weaker:
it is not stored, ends at a join, and never makes a whole result from tables be sorted.
