# A skipped time in MSK was an hour late

**How it showed.** `timestamptz '2011-03-27 02:30 MSK'` was 23:30 UTC, and 22:30 in PostgreSQL.

**Cause.** A skipped time takes the offset from before the change. For an abbreviation, PostgreSQL then looks up what that meant at the instant it has found, which is the offset after.

**Fix.** `MoscowStandardTime.readsGapsAsAfter`, except under an older `Meaning`.

**Tests.** `TimeZonesTest.timesAroundAChangeOfTheClocksAreAsInPostgres` and `MeaningsTest`.
