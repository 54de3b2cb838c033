# The console called saved writes undone

Found by an independent tester (a model) of the clients and connectors, in the fix that marks undone writes.

**How it showed.** `INSERT 0 1: undone` stood before a `ROLLBACK TO` that kept the row, and before a `SHOW last_version` that had committed it.

**Cause.** The page went by the tags. `ROLLBACK TO` has the tag `ROLLBACK`, and some statements commit those before them.

**Fix.** It says "undone" only if that is sure, and otherwise that it cannot tell. It goes by the node's warning for the second case.

**Test.** `console-cases.js`, "a write that was undone is not shown as done".

**Cost and what else was tried.** A mark on each result from the node would be exact, and would add to the API.
