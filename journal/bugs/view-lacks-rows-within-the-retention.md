# A view lacks rows that are within the retention

**Found by** a reviewer (a model) of the limits that the manual admitted.

**How it showed.** Under a retention of 7 days, a payment of 6¾ days was confirmed, and never showed in the daily totals.

**Cause.** By design, a window left when the horizon passed its start.

**Fix.** The horizon waits until the whole window has passed the retention: see [the design](../windows-outlast-the-retention.md).

**Test.** `ShortWindowsTest`.

**Cost.** Disk for one more window of rows, which is at most about a quarter of the retention.
