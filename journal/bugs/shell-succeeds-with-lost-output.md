# `dunlin sql` succeeded when its output was lost

Found by an independent tester (a model) of the operator's tools.

**How it showed.** On a full disk, `-c 'SELECT ...' -c 'DELETE ...' > file` wrote nothing, deleted the rows and exited with 0.

**Cause.** Only `COPY` looked at the stream's error.

**Fix.** The shell looks after each statement, and every command does at its end.

**Test.** `SqlCommandTest.nothingRunsAfterOutputWasLost`.

**Cost and what else was tried.** None.
