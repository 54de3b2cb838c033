# The console showed writes as done that were undone

Found by an independent tester (a model) of the console.

**How it showed.** An `UPDATE` before an error was green, and so was a `SET` that the next run had forgotten.

**Cause.** Each command's tag was drawn as a success.

**Fix.** A write with no `COMMIT` between it and an error or a `ROLLBACK` is marked as undone, or after `40003` as in doubt. A `SET` at the end is marked as not lasting. The node refuses a block that is left open.

**Test.** The console's case "a write that was undone is not shown as done".

**Cost and what else was tried.** None.
