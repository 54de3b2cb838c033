# One click in the console counted twice

Found by an independent tester (a model) of the console.

**How it showed.** A connection that was cut as the answer returned made the browser send the `POST` again.

**Cause.** The request had no name.

**Fix.** A run that may write has the header `Dunlin-Once`. The node logs that mark at its home shard first, and a copy fails with `40003` on any node.

**Test.** The console's case "a write that the browser sends twice counts once".

**Cost and what else was tried.** One more logged write for each such run. An `Idempotency-Key` would give the first answer, but cannot stand for a text with definitions. On a full disk the mark cannot be logged, and the run goes on without it so that a `DROP` gets through.
