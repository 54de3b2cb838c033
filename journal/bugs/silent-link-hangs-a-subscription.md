# A silent connection hung a subscription that showed as running

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** A proxy forgot its connections. After 130 s nothing was applied, and there was no error.

**Cause.** The slot was polled with no deadline.

**Fix.** The reader asks for an answer each second. If it gets no byte for 60 s, it stalls and connects again. A sink to PostgreSQL waits as long for the first answers of each delivery.

**Test.** The tester's script, in `testing/known-issues/fixed/`.

**Cost.** None.
