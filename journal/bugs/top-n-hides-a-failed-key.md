# A filter over a top-N hid a failed group key

Found by an independent tester (a model) of the gaps that the manual and the journal admit.

**How it showed.** One row's `merchant::int` failed. `SELECT * FROM (... GROUP BY region, merchant::int ORDER BY sum DESC LIMIT 1) best WHERE region = 2` gave no rows, though the mended data gives one.

**Cause.** A limited rank keeps its first rows and those in doubt. That covers every outcome if a row in doubt is either there or not. But a row with a failed key may change another group's sum, and so bring in a group that the rank has left out.

**Fix.** Where a group key beneath a limited rank can fail, a row in doubt gets errors in all cells but its partition's, so no filter rules it out. It holds from plan version 8.

**Test.** `FailedKeysTest`, which was seen to fail.

**Cost.** Such a row shows fewer of its values in an error's detail. Any view of views counts as one whose group keys can fail. Doing this for every rank was rejected, since it would hide the key of any failing row in a top-N.
