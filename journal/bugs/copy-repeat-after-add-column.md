# The repeat of a saved `COPY` gets `22P04` after an `ADD COLUMN`

**Found by** an independent tester (a model) of the fixes for [repeats that do not bind](repeat-fails-to-bind.md).

**How it showed.** A named `COPY` with no list of columns was saved, and its table got a column. The same request then got `22P04`, which says that nothing is saved. The rows stay right.

**Cause.** It seems that the lines are read by today's columns before the name is looked at. That was not traced in the code.

**Fix.** Open, and not tried, for lack of time.

**Test.** The known issue `copy_repeat_after_add_column`.
