# Ctrl-C on a pipe into `dunlin sql` ran a cut statement, or saved a cut load

Found by an independent tester (a model) of the drivers and connectors, as two bugs.

**How it showed.** A `DELETE` lost its `WHERE` and emptied a table. A `COPY` saved 1234 for 123456789.

**Cause.** Ctrl-C ends the other program too. The shell took the pipe's end for the data's, and acted on it while the JVM was still starting to stop.

**Fix.** `PipedInput` waits 300 ms at the end of a pipe, and fails if the JVM has begun to stop.

**Test.** `SqlCommandTest.aStatementThatCtrlCHasCutShortDoesNotRun`.

**Cost and what else was tried.** 300 ms for each piped run. It is a margin and not a proof: the JDK has no way to ask whether a signal is pending, and a handler of our own would run in another thread too.

## The margin was not enough

**Found by** an independent tester (a model) of the admitted gaps. If the shell's process stood still for half a second after the signal, the cut `DELETE` ran in 17 of 48 tries.

**Fix.** The wait is gone, and two rules replace it.

- A piped script's last statement needs its semicolon unless it only reads, and its `COPY` data needs `\.`. That also holds when only the writer dies.
- Data that is piped to `-c 'COPY ...'` has no end mark. So the launcher gives `-Xrs` when standard input is no terminal. The JVM then handles no signal, and the kernel ends all its threads as the signal is sent.

**Chosen against.** Resetting the handlers from Java loses a signal that comes just before, and cannot reach `SIGQUIT`. Asking for a last line end would refuse good files, and miss a cut between lines.

**Test.** `SqlCommandTest.aPipeMustEndEachWriteAndEachLoadWithItsMark` and `theKernelItselfEndsALoadFromAPipeAtASignal`, both seen to fail.

**Cost.** `echo 'DROP TABLE t' | dunlin sql` now needs a semicolon. A writer of bare `COPY` data that dies alone still cannot be told from one that has finished, as with `psql`.

## A line that is cut

A writer that died alone within a line still had 1234 saved for 123456789. A wrong value is worse than the refusal that was chosen against above, and the two can be told apart after all: only a pipe needs the last line end, and a redirected file does not.

**Fix.** `CopyData.ofPipe` cancels a text or CSV `COPY` whose pipe ends inside a line. Binary data has lengths, so the node sees such a cut itself.

**Test.** `SqlCommandTest.pipedDataThatEndsInsideALineIsNotLoaded`, seen to fail.

**Cost.** `printf 1,2 | dunlin sql -c 'COPY ...'` is refused. A cut between two lines looks like the end, as with `psql`, and the manual says so.
