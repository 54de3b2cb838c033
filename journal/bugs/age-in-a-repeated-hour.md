# age() had the wrong sign in an hour that comes twice

**How it showed.** In New York, the age from 05:30 UTC to 06:15 UTC on 1 November 2026 was `-00:15:00`. PostgreSQL gives `-1 mons +29 days 23:45:00`.

**Cause.** Both instants became local times first, and those then said which was later.

**Fix.** `age_in_zone` lets the instants decide. Logged writes call the old function, so their replay is unchanged.

**Test.** `TimeZonesTest.timesAroundAChangeOfTheClocksAreAsInPostgres`.
