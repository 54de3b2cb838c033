# A column named `_op` took the place of the operation

Found by an independent tester (a model) of the connectors.

**How it showed.** Events and sinks' values had the name twice, so an insert read as a delete.

**Cause.** The columns and the operation share one JSON object.

**Fix.** Such a relation is refused for a sink and for a subscription over HTTP, with the advice to rename the column in a view.

**Test.** `HttpTest.noColumnPassesForTheOperation`.

**Cost and what else was tried.** An existing sink of such a relation stalls. Refusing the name in definitions would have broken tables that are never sent as JSON. In posted rows, `_op` of such a table is its column.
