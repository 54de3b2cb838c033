# Filters before many-to-many joins

## The problem

Three tables of 200 rows with one value of `k` were joined on it, and a filter kept one row of each. The view had one row, and was
suspended: the planner lifts filters above a join so that views can share it, and these joins gave 8 million rows. A retry with the
filters first existed, but only for a join that ran away during its build. A view created over empty tables never got it.

`(a, b) NOT IN (SELECT ...)` had the same end for another reason. Its test for NULLs was a join with no key, so two tables of
10,000 rows made 100 million pairs.

## Options for the filters

Checkpoints of format 4 hold state by operator number, and a restart plans the logged definitions again. So the planner must treat
old plans as it did, and the fix has to be in what the binder logs. Only the last option was built.

| option | verdict |
|---|---|
| push filters down in the binder | the first guess. It changes nothing, since the planner lifts them wherever they are |
| lift no filter above any join | Tollgate's 570 views with joins would no longer share three |
| a flag in the definition, or a new kind of step | clear, but changes the log's format, or every pass over plans |
| a capped rank as a fence | stores the filtered rows a second time |
| a union with no rows added as a fence | no state and no new format. It looks odd in `EXPLAIN` |

The fence goes only on filtered inputs of a join where neither side is joined on its key. A join on a key gives no more rows than it
takes, so sharing it is safe. With Tollgate's 3,000 views on three nodes, `EXPLAIN` showed three join operators, read by 450, 180
and 120 views. The price is that many-to-many joins with different filters each have their own state.

Views now log a plan version, and under the new one the planner keeps such filters below the join by itself, and [shares the right rows](joins-in-the-tree.md#sharing). So the binder no longer adds the fence, which only views of format 4 still have.
We first removed its whole step as redundant, and the view of three joins ran away again: the step also moves filters down through subqueries and `USING`, which the planner does not.

## Options for NOT IN

Pairing only the rows that have a NULL with the whole other side is still quadratic when NULLs are common. `NullMatches` counts
instead, with one keyed look-up for each set of columns that may be NULL: 3 for two columns, and 15 for four. Past four it pairs rows.

The first version also used look-ups for a subquery tied by an inequality. Each of those repeats the outer plan, and a random query
passed the limit of 2,000 steps. Such a subquery pairs rows in any case, so it keeps the old plan.
