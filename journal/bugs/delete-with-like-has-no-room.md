# A `DELETE` with `LIKE` gets `53100` on a full disk

**Found by** the author (a model) of [staged conditions](delete-with-no-room-is-saved-in-part.md), who left it as a known issue.

**How it showed.** At the reserve, `DELETE FROM t WHERE k LIKE '%'` on a table that is mostly keys got `53100`.

**Cause.** Shards compute a staged condition for logged writes, where no meter can stop it. So no function of text was allowed.

**Fix.** Those are allowed whose time is linear in the row, and whose result is about as long as their input at most. A pattern must be a constant of up to 100 characters.

**Test.** `LargeWritesTest.aDeleteWithNoRoomForItsKeysRemovesJustTheRowsThatItCounts` now deletes by `upper(s) LIKE '%A'`, and failed before. In place of that `LIKE` it expects a regular expression and a pattern from a column to be refused.

**Cost.** None known.

## What is left

The known issue `delete_has_no_room_for_keys`. A regular expression or a growing text has no such bound. A join or a subquery needs rows of other shards. `RETURNING`, a name and a transaction each need something for every row. No fix for those was tried.
