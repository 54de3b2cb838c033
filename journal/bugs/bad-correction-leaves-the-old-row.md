# Under the default format, a bad correction left the old row

**Found by** an independent tester (a model) of the manual's caveats.

**How it showed.** A payment of 1000 was corrected to `0.30000000000000004`. The record became a reject, the total kept 1000, and the source ran on. So it did under `upsert`, for a delete with a binary key.

**Cause.** `RejectedCorrections` left out `json` and `avro`, and every record whose key it could not read.

**Fix.** It stalls any source whose table has a key. Under `json` the record's own key counts only if the value has none, since it may be another field. `KeySearch` finds the key in JSON that cannot be parsed, as after a `NaN`.
A delete with an unreadable key stalls if the table has a row. Other records with no readable key are still only listed: to stall there would stop a source at any noise.

**Test.** `CorrectionsTest.soDoesOneOfTheDefaultFormatWhereverItsKeyCanBeFound` and `soDoesADeleteWhoseKeyCannotBeRead`.

**Cost.** Such sources now wait for an operator, and look up the keys of their bad records.

**Since then.** `KeySearch` is gone, and a record's own key no longer counts under `json`: [a key that cannot be read stalls the source](correction-with-an-unreadable-key-is-passed.md).
