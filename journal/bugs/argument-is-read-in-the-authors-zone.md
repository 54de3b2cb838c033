# A function's argument is read in its author's zone

**Found by** an independent tester (a model) of reports.

**How it showed.** In Tokyo, `sold_since('2027-01-02')` began at 09:00 if the function was made in UTC. A `DELETE` took a row that it should have kept.

**Cause.** The arguments were converted after the binder had switched to the zone of the body's literals.

**Fix.** They are converted before.

**Test.** `UserFunctionsTest.quotedTimesAreReadInTheZonesThatPostgresUses`.

**Cost.** None.
