# A `POST` rounds nanoseconds

**Found by** a model, as a lead that had no script. It is still open.

**How it showed.** Two lines whose keys were 100 ns apart gave `"saved": 2`, a warning, and one row. That warning named line 0 for any line of JSON.

**Cause.** No type holds nanoseconds, so they are rounded, as in PostgreSQL and in `5074c773`. A later row then replaces one with its key.

**Fix.** Only the warning's line is fixed. A refusal [was tried](source-drops-offsets-and-digits-of-times.md), and undone: it broke programs that send Java's `Instant.now()`. To refuse them only in keys would break the same programs wherever a time is part of the key.
Two such rows cannot be told from a correction either, once the first is stored. A fix needs a type with nanoseconds.

**Test.** `post_rounds_nanoseconds`, which is expected to fail. `JsonLinesTest` has the warning's line.

**Cost.** None.
