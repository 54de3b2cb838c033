# A row was outside its own time window when the clocks changed

Found by an independent tester (a model) of users, grants and SQL.

**How it showed.** With a bound inside a skipped or repeated hour, windows overlapped, and one ended before it started.

**Cause.** A skipped bound took the old offset, and a repeated time was floored by its reading. A change of 30 minutes was taken to fit windows of an hour.

**Fix.** A bound is the instant at which the clocks first reach it, and a time is floored by the highest reading so far. A grid is even only if its slide divides the zone's changes.

**Test.** `WindowsTest.windowsTileTheTimeWhenTheClocksChange`.

**Cost and what else was tried.** One more look at the zone's rules for each row. Not measured.
