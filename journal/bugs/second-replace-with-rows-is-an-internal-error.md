# A write and two replaces gave an internal error

**Found by** an independent tester (a model) of the fixes of commits.

**How it showed.** If the view had an error row, `COMMIT` gave `XX000` and left the session in a failed block.

**Cause.** The last but one query version was taken for the live one, but it was a draft. It came with [an earlier fix](replace-is-judged-without-its-commits-rows.md).

**Fix.** The check takes the newest version that is saved. Also, an unexpected exception in `COMMIT` now ends the block, which has no test of its own.

**Test.** `SerialDefinitionsTest.aViewWithABadRowIsReplacedTwiceAfterAWrite`.

**Cost.** None.
