# A repeat lost its first answer to a migration

**Found by** independent testers (models). The fixes for [unbound repeats](repeat-fails-to-bind.md) and [other columns](repeat-returns-another-column.md) had left it as two known issues.

**How it showed.** After a column was renamed or a function replaced, a repeat got `40003`. So did one whose parameter's type could no longer be inferred. The new test also found that a saved `DELETE` of no rows got `42703`.

**Cause.** The answer was worked out from today's binding. Without one, a repeat had no keys by which to find its shards, no types and no `RETURNING`.

**Fix.** The name logs what a repeat needs: the hashes of the listed keys, and a `WriteSignature`. A repeat that does not bind takes those, and recalls the outcome from just those shards. One whose `RETURNING` means something else computes the logged one (`FirstReturning`).
A first draft assumed that the try which registers a name also saves the write. A later try may, with other columns, so such a try first logs a version (`OtherBindings`).

| option | why not |
|---|---|
| Look the name up before every binding | One more sync for each named write, with the same answers |
| Log the finished answer | One more sync too, and a crash can come between the two |
| Ask all shards | Outcomes of whole pieces have no count, and shards with no rows would log a refusal |

**Test.** `FailedRepeatsTest.itGetsItsFirstCountAndVersionAfterARename`, `itNeverReturnsAnotherColumn` and `onceItsRowsLackADefault`, and `UnboundRepeatsTest.itsParametersHaveTheirFirstTypes`. All failed before. The last three had expected `40003`.
`NamesTest.aRecallByItsKeysCountsAWriteOnceAfterSplits` has the recall in the simulator.

**Cost.** A named statement keeps 8 bytes for each of up to 1,000 rows, and up to 4 KiB of signature, for as long as its name. The time was not measured.

## What is left

The [guide](../../docs/guides/idempotent-writes.md#what-a-repeat-gets) lists the repeats that still get `40003`: the known issue `repeat_loses_its_answer_to_a_migration`. Keeping the hashes of a whole `COPY` would cost too much disk. Outcomes with counts would mend that, and were not tried.
