# A node that doubts the time refuses writes that use none

**Found by** an independent tester (a model) of the fixes for wrong clocks. Those fixes caused it, and no release has it.

**How it showed.** With one clock fast and one node down, a restarted node gave `57P03` for a named `INSERT` of integers, and for a read in a transaction.

**Cause.** Both took the transaction's time whether they needed it or not, and that can now fail.

**Fix.** They take it only if a statement or a view reads it.

**Test.** `TroubledClusterTest.aNodeThatDoubtsTheTimeRefusesOnlyWhatNeedsIt`, seen to fail. It covers the read, and only the tester's script the named write.

**Cost.** None.
