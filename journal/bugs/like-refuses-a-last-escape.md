# `LIKE` refused every text if its pattern ended with the escape

Found by an independent tester (a model) of the clients.

**How it showed.** `'b' LIKE 'a\'` gave `22025`, where PostgreSQL gives false.

**Cause.** The pattern was refused as it was compiled.

**Fix.** The error comes when the match reaches that place. The replay of format 7 still refuses it at once.

**Test.** `scripts.sql`, which was seen to fail, `errors.sql` and `MeaningsTest`.

**Cost.** Such a pattern is compiled for each row.

The fix first let a view or a `CHECK` be defined with such a constant pattern, which `FailingConstantsTest` caught. Definitions refuse it again.
