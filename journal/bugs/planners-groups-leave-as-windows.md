# Groups that the planner adds leave as windows

**Found by** an independent tester (a model) of views and expiry.

**How it showed.** Under a retention, with no fault:

- once a merchant turned hot, the others' `count(DISTINCT day)` fell from 29 to 28;
- a correlated subquery gave 0 for the rows of the oldest day;
- a `HOP` that was grouped by a label had totals of 60 for 80;
- `count(DISTINCT day)` over `unnest` took the oldest day from all its aggregates;
- a group by day above a top-N lacked its oldest day.

**Cause.** Any aggregate with a short window among its keys left whole, unless its maker had marked the key. The helpers of a hot key, the outer values of a subquery, slices and the first of two steps had no mark. The time was also followed through ranks.

**Fix.** Only a key that the user groups by can be a window: see [the design](../windows-outlast-the-retention.md). The upgrade rebuilds all views.

**Test.** `ShortWindowsTest.aViewWithNoWindowOfItsOwnEqualsItsQuery`, and `RandomExpiryTest` for hot keys.

**Cost.** Such groups now get a retraction for each expired row.
