# A sink to PostgreSQL deletes a row that is only equal

**How it showed.** An independent tester (a model) gave a view with no key the rows `1.0` and `1.00`, and deleted one. The table there kept that one, and lost the other. No release had this.

**Cause.** With no key, the `DELETE` picked any row that was `=` in every column.

**Fix.** Types whose equal values can differ are compared by their text too.

**Test.** `SinksBeyondKafkaTest.ofEqualRowsTheOneThatWasDeletedGoes`.

## What is left

If the table there has a scale that such a column here lacks, no text matches. Each delete then makes the sink fill the table again, which is right but slow.
