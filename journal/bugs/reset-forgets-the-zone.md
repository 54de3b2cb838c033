# `RESET (retention)` forgets the table's zone

**Found by** an independent tester (a model), who listed it as a lead.

**How it showed.** A table held New York's times. After a `RESET` to load history, and a new `SET` that did not repeat the zone, a row that was seconds old expired at once.

**Cause.** The zone was part of the retention, so the new one took the times for UTC.

**Fix.** The table keeps a western zone, as the default of its next retention. It no longer counts as named, and an eastern one is still forgotten: writers' times are not converted in between, so either could make rows expire early. Old logs have another tag, and replay as before.

**Test.** `EventTimeZonesTest.aResetDoesNotMakeWesternTimesOlder`.

**Cost.** None.
