# Ctrl-C on a pipe into `dunlin sql` ran a cut statement, or saved a cut load

Found by an independent tester (a model) of the drivers and connectors, as two bugs.

**How it showed.** A `DELETE` lost its `WHERE` and emptied a table. A `COPY` saved 1234 for 123456789.

**Cause.** Ctrl-C ends the other program too. The shell took the pipe's end for the data's, and acted on it while the JVM was still starting to stop.

**Fix.** `PipedInput` waits 300 ms at the end of a pipe, and fails if the JVM has begun to stop.

**Test.** `SqlCommandTest.aStatementThatCtrlCHasCutShortDoesNotRun`.

**Cost and what else was tried.** 300 ms for each piped run. It is a margin and not a proof: the JDK has no way to ask whether a signal is pending, and a handler of our own would run in another thread too.
