# A repeat returned one column's value in the place of another's

**Found by** an independent tester (a model) of the fixes to repeats.

**How it showed.** `RETURNING note, size::int, cents::int` gave `x, 7, 900`. After all three columns were widened, the repeat got `x, 7, 7`.

**Cause.** [The fix of a repeat's time](repeat-returns-a-new-time.md) brought it. It paired the first try's computed columns with the repeat's by their order and types. The widening made one cast vanish, and another appear.

**Fix.** Each pair must also read the same columns. Otherwise the repeat computes its own, or gets `40003` if it reads the time.

**Test.** `FailedRepeatsTest.aCastThatAWideningMovesTakesNoOtherColumnsValue`. It failed without the fix.

**Cost.** None was measured.
