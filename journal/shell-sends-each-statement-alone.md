# Why `dunlin sql -c` is not one transaction

An independent tester (a model) of the clients saw that `dunlin sql -c 'INSERT ...; SELECT 1/0'` keeps the row, where `psql -c` keeps none. No manual had promised either. The shell stays as it was released, and the manual now says what it does. Three other ways were worked through on paper, and none was built.

| option | why it lost |
|---|---|
| Send the text whole | `-c 'TABLE t; DELETE FROM t' > file` would delete the rows although the file could not be written, which is a loss that was fixed. The driver also cannot send a `COPY` or a `SUBSCRIBE` with other statements, so `TRUNCATE t; COPY t FROM STDIN` would still be two |
| Send it whole, but cut it after each result and around each `COPY` | Nobody could tell from a text which of its statements stand or fall together |
| Put it in `BEGIN` and `COMMIT` | A block refuses `SHOW last_version` after a write, and a view over a table that was dropped and created again. Scripts that work would fail |

`SqlCommandTest.eachStatementOfACommandIsSavedAsItIsShownUnlessInABlock` and `nothingRunsAfterOutputWasLost` hold the shell to this.
