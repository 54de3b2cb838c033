# A named repeat gets `42P01` once a table that it read is gone

**Found by** an independent tester (a model) of the fixes of named definitions.

**How it showed.** A named `CREATE TABLE AS` or `INSERT ... SELECT` was saved, and its source was dropped. The repeat got `42P01`, which says that nothing was saved. Nothing is made twice.

**Cause.** A statement was bound before its name was looked at.

**Fix.** After an error of class 42, other than a missing privilege, the session asks whether the name has been used. If not, the error stands and the name stays free. Otherwise it binds only the write's table and `RETURNING`, and takes the usual ways of a repeat: a transaction's saved answers, a recall, or a definition's log.
A recall that meets an outcome with no count gives `40003`. Only a statement whose subquery was folded away could have left one. `NamesTest.aRecallMakesUpNoCountForAWriteThatLeftNone` fails without that check.

**Test.** `UnboundRepeatsTest`. All its cases of repeats failed without the fix.

**Cost.** A named statement that does not bind takes one logged claim more.
At first a wrong statement under a used name got `22023`, which `StatementsTest.aNamedWriteCountsOnceOnAnyNode` caught. It keeps its own error.

A repeat that left a parameter's type to be inferred got `40003`, until [the types were logged with the name](repeat-loses-its-answer-to-a-migration.md).
