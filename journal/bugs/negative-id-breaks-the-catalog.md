# A correlated subquery gets an internal error

**Found by** an independent tester (a model), who ran `OvertakenStatementsTest` for another fix. No release has it.

**How it showed.** Some scalar subqueries that read an outer column got `XX000`, with an index out of bounds. The node went on.

**Cause.** The planner gives the outer rows a stand-in relation with a negative id, and may look that up in the catalog. Since `31c9b26b9` the catalog is an `IntTrie`, which took a key's last digit with `%`. That is negative for a negative key.

**Fix.** It masks the digit.

**Tests.** `IntTrieTest`, and `OvertakenStatementsTest.aViewOverAQuotedBodyEqualsItsQueryWhicheverOvertakesAReplace`.
