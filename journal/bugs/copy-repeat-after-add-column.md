# The repeat of a saved `COPY` gets `22P04` after an `ADD COLUMN`

**Found by** an independent tester (a model) of the fixes for [repeats that do not bind](repeat-fails-to-bind.md).

**How it showed.** A named `COPY` with no list of columns was saved, and its table got a column. The same request then got `22P04`, which says that nothing is saved. The rows stay right.

**Cause.** The lines were read by today's columns before the name was looked at.

**Fix.** If the first row is short and the name has been used, the rows fill only so many columns. Columns are only ever added at the end, so those are the first try's. The name's fingerprint then tells a repeat from another request, which gets `22023`.

**Test.** `UnboundRepeatsTest.aCopyGetsItsFirstCountOnceItsTableIsWider`, whose four cases failed before.

**Cost.** A named `COPY` whose first row is short takes one logged claim.
