# A join keeps a widened column's old type

**Found by** an independent tester (a model) who put the system under stress.

**How it showed.** A view had `p.cents * m.rate` over a join. `ALTER cents TYPE BIGINT` stopped every node with "no function * takes", again at each start. So did creating the view after the widening, if any view had read the table before.
Where nothing threw, a cast was compiled for the old type: 10^17 as a `numeric(12, 2)` gave -84467440737095516.16.

**Cause.** A table's operator lives as long as any view reads it, and keeps the types that it was made with. To share a join, the planner lifts the view's expressions above it, over all of that operator's columns, and so put the old types into them.
Vetting used an empty planner, whose table operator was new, so the definition was logged.

**Fix.** A join or an arrangement takes each column in the type in which the view reads it. Vetting starts from the live plan's table operators and retentions, and now also covers a commit's views as a whole.
It does not copy the other views' operators, which would make each definition cost as much as the whole plan.

A replay must number the operators of format 7 as before, so views of that plan version keep the old types until the upgrade rebuilds them. Each that reads a widened column is first tried on a copy of the planner, and is suspended if that throws.

**Test.** `WidenedColumnsTest` and `RandomExpiryTest`. Two sets of folders that the last release had left down opened whole.

**Cost.** Views from before and after a widening no longer share a join, until the older ones are replaced.
