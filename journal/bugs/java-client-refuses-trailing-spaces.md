# The Java client refused trailing spaces

**Found by** an independent tester (a model) of the connectors and the Java client.

**How it showed.** `"a     "` got `22001` for `VARCHAR(3)` and `CHAR(3)`, where SQL cuts the spaces.

**Cause.** `JavaValues` padded short texts, and never cut long ones.

**Fix.** It cuts spaces past the column's length.

**Test.** `CellsTest.onlySpacesPastAColumnsLengthAreCut`.

**Cost.** None is known.

The same tester saw rows wait for 110 s under a deadline of 60 s, behind searches for bad rows. That is [intended](java-bad-row-fails-others.md) and tested, but the reference did not say so. It does now.
