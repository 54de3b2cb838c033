# A sink shifted times by its node's zone

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** A `TIMESTAMP` of 10:00 reached a `timestamptz` as 15:00, from nodes in New York.

**Cause.** The driver gives its session the JVM's zone.

**Fix.** Each delivery sets UTC.

**Test.** The tester's script, in `testing/known-issues/fixed/`, since the tests' nodes have the machine's zone.

**Cost.** None.
