# `QUALIFY` did not match a grouped subquery

**Found by** a model that read the code.

**How it showed.** A subquery that was a key of `GROUP BY` got `42803` in `QUALIFY`.

**Cause.** That clause did not share the symbols of repeated subqueries.

**Fix.** It does, unless an output's name hides a column of an outer query. Only then can the same words mean something else there.

**Test.** `PlanShapeTest.qualifyMayRepeatAGroupedSubquery`, which was seen to fail.

**Cost.** None.

**What is left.** Subqueries match [only in some spellings](grouped-subquery-had-one-spelling.md).
