# A computed `RETURNING` refuses some good writes

Found by an independent tester (a model) of the fixes of lone writes.

**How it showed.** A write that loses by its revision got `22012` from a row that it never returns. A costly list got `54000`, and 29 of 45 busy upserts from a query `40001`. The repeat of an upsert that `89464723` had saved got `22012`.

**Cause.** The list is tried before the write, so that its failure saves nothing. That trial sees proposed rows, counts as logged work, and makes a transaction of an upsert that it cannot judge.

**Fix.** Open, and not tried. The fix that caused it stays, since a failing list deleted rows and returned none.

**Test.** `returning_refuses_good_write` and `old_upsert_is_refused`, which are expected to fail.

**Cost and what else was tried.** None.
