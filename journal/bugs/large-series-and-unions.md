# A large series was refused, and a large union was mixed

Found by an independent tester (a model) of the fixes to arrays and series. Their author knew of the union.

**How it showed.** An `unnest` with 1.8 million rows gave `54000` on a heap where `5074c773` answers it. A `UNION ALL` that spilled to disk mixed its parts.

**Cause.** The series was sorted in memory, with its sort keys in each row. The spool kept batches as they came.

**Fix.** One run gives series and unions in order anyway (`Rels.comesInOrder`), so only a small result is sorted, and a large one drops its keys as it is made. Each part of a union goes to its own section of the spool.

**Test.** `UnaskedOrderTest.aLargeSeriesTakesNoMemoryForItsOrder`, and `GatewayCasesTest.aUnionBeyondMemoryGivesItsPartsInTurn`.

**Cost.** The spool keeps the place of each batch in memory. A series is still sorted if a window, a left join or a subquery follows it, or the query has `LIMIT` or `OFFSET`.
