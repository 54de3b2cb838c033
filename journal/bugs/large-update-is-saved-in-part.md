# An `UPDATE` with one bad row is saved in part

**Found by** an independent tester (a model) who tried the known issues, and another of the write path.

**How it showed.** One row of 30,000 broke a `CHECK`, and two thirds were changed, with `40003`. So were 92 of 100 rows when one row made the `WHERE` fail with `54000`.

**Cause.** A write whose search fails with `54000` is taken a few shards at a time, and each page was saved before the next was read.

**Fix.** All pages are read and tried first. Running it as a transaction was the other option: it would have got `40001` from any other writer, and needed disk for a `DELETE`.

**Test.** `LargeWritesTest.oneBadRowInAnyPageSavesNoRow`.

**Cost.** Such a write searches and is tried twice. Not measured.
