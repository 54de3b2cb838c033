# A condition that can fail found the keys that a plain view leaves out

Found by an independent tester (a model) of users and grants.

**How it showed.** A granted view kept the cards with `count(*) OVER (PARTITION BY card) >= 3`. `WHERE 1 / (card - 48213) = 5` failed just if that hidden card existed.

**Cause.** `FilterPushdown` moved the user's condition below the view's own steps. Its error then put the view's filter in doubt, and a row in doubt is kept.
The tester saw it only for windows, since filters are moved early only in some plans. With any materialized view in the query, or in a view with a many-to-many join, 12 of 23 kinds of plain view leaked:
among them `HAVING`, joins on an expression or an inequality, and a `WHERE` that can fail and is NULL.

**Fix.** In a query or a materialized view that reads a plain view, a conjunct that can fail stays where it was written. A copy that is true on an error moves down in its place, so joins and groups still get no more rows.

**Test.** `HiddenRowsTest` crosses 23 views with 16 queries, each as a read and as a materialized view.

**Cost and what else was tried.** Such a conjunct is computed twice for the rows that pass it, and no longer becomes the key of a join inside a subquery. That was not measured.
At first this held for every one-off query. An independent tester (a model) then saw a join of 50,000 rows a side, with no plain view, go from 0.6 s to over 20 s. So a query now says whether it reads one.
A barrier at each plain view would have stopped lookups by key. Marking the conjunct in the binder would have hidden the bounds of joins in time. A filter of its own for each conjunct made plans as deep as a `WHERE` is long.
A query's duration and memory still depend on hidden rows, as the limits in the security page say.
