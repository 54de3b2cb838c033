# A Java subscriber gets wider rows after it resumes past `ADD COLUMN`

**Found by** an independent tester (a model) of the write path.

**How it showed.** Its rows had the new column and `relation()` had not, so the documented example threw.

**Cause.** A resume names only the table, so the node took it as it is now.

**Fix.** The client keeps the columns that it began with.

**Tests.** `JavaSubscriberTest`.

**Cost.** After such a resume, a change of only a new column comes as a replace with the same values.
