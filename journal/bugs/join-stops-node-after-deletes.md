# A node stops on a bug in a join, after many deletes

**Found by** the differential checker, which an independent tester (a model) wrote, at full size with faults and growth (seed 9104).

**How it showed.** A node exited on a `NullPointerException` in `Arrangement.withPartners`. It came back at its next start, and no answer was wrong.

**Cause.** A join drops a side's cache once changes have cost more than reads have gained, by a margin that follows the cache's size. A mass delete left the debt just within the margin, and then shrank the cache, and so the margin.
The next read checked that there was a cache, booked its gain, which dropped the cache, and then used it.

**Fix.** The read checks again after the booking. The other reads already booked first.

**Tests.** `JoinStateTest.aCacheThatDeletesHaveShrunkMayGoJustAsItIsAskedForPartners`.

**Cost.** None.
