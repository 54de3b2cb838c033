# The console repeated `pg_cancel_backend` every second

**Found by** an independent tester (a model).

**How it showed.** The manual's example was run once, and went on to cancel later statements and writes.

**Cause.** The console repeats a lone query in a read-only transaction. As in PostgreSQL, that allows a cancel.

**Fix.** A text that names this function runs once, and is sent with the mark that a write has. It is the only function with an effect outside its own session, and no view or user's function can call it.
Asking whether the first run had canceled anything was rejected, since a later one may match a session where the first matched none.

**Test.** The case "a query with an effect runs once" in `console-cases.js`, seen to fail in Chromium.

**Cost.** A query that has the name only in a string or a comment is not repeated either.
