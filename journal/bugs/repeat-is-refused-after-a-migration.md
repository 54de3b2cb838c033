# After a migration, the repeat of a saved write is told that nothing was saved

**Found by** two independent testers (models): one who checked a record of clients' requests, and one of commits.

**How it showed.** The repeat got `42P01` after its table's rename, `22023` after a swap of tables, `23502` after `DROP DEFAULT`, and for `COPY` or CSV `22P04` or `42703` after a column's drop or rename.
One that had taken a serial column's last numbers got `2200H`. A client that then corrects its request saves it twice. Reading the code gave one more case: `22023` once a parameter's inferred type had been widened.

**Cause.** The code assumed that a write fits its table for as long as that exists, and so took one that did not fit for another request. Numbers were taken before the name was looked at.

**Fix.** A name now logs hashes of its table's definition, its text and its parameters' types (`FirstBinding`). An error of binding or loading stands only if the first try's table is known to be unchanged.
A fingerprint that differs is computed again for the first try's table, which also works for names of format 7. If the gateway refuses a repeat's cells, the shards are asked whether the first try was saved.
A repeat that finds no numbers left uses those of its first try, and gets its first answer. The other cases get `40003` with the cause.

**Test.** `FailedRepeatsTest`: `onceItsTableHasGone`, `onceItsRowsLackADefault`, `aCopyOnceAColumnIsDropped`, `onceItsParameterHasAWiderType` and `oneThatTookTheLastNumbersNeedsNoMore`. Each failed without the fix.
My first version also doubted the same body posted to another table, since a `POST`'s fingerprint has no table name. `NamedWritesTest` caught that.

**Cost.** About 25 bytes more for each name. A wrong request under a used name gets `40003` in place of its own error, if the table has changed since or the name is of format 7.

## What is left

These repeats do not get their first answer. The shards keep no count for a plain write, since its repeat brings the same rows, and here it cannot. That would take the old definition under each name, or a count in each outcome. Neither was tried.
