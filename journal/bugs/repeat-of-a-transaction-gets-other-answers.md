# The repeat of a saved transaction gets other values, or an error

**Found by** an independent tester (a model) of the write path, and another who tried the known issues.

**How it showed.** A repeat returned a UUID that was in no table, or failed with `23505` or `23514`, which say that nothing is saved.

**Cause.** The name was first looked at by `COMMIT`. The statements ran again, over the rows of the first try.

**Fix.** Each write's answer is saved with the commit. A repeat finds them at its first write, and runs nothing. A name of format 5 has no answers: its repeat succeeds if all of it was saved, and otherwise gets `40003`.

**Test.** `CommitTest.aRepeatGetsTheFirstAnswersAndComputesNothing`.

**Cost.** The answers of a named transaction are limited to 16 MiB, and are kept on disk as outcomes are.
