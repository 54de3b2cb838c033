# A view that sorted by an array held up all clients

Found by an independent tester (a model) of careless load.

**How it showed.** An insert of 600 arrays of 1,536 numbers made another table's client wait for 10 to 34 s.

**Cause.** Each comparison parsed both arrays whole.

**Fix.** Elements with the same text are passed over, and the first that differ decide. So arrays compare in one pass over their common start, as texts do.

**Test.** `LongArraysTest.aComparisonMakesOnlyTheElementsThatDiffer`, which was seen to fail.

**Cost.** None is known.
