# A jump of one node's monotonic clock moves the time of all views ahead

**Found by** the simulator, with seeds 25 and 77 of `--timed`. [The fix for wrong clocks](one-wrong-clock-misdates-rows.md) caused it, and no release has it.

**How it showed.** A version had a time 23 s in the future.

**Cause.** While the calendars disagreed, the time was counted on by one node's monotonic clock, and believed anywhere between the slowest and the fastest calendar.

**Fix.** The count only decides between those two. It must be within 2 s of the later one, or the earlier one holds. Confirming it by the node's own calendar would not do, since that may be the slow one.

**Test.** Those seeds, and a case of `AgreedTimeTest`.

**Cost.** After such a jump, views follow a slow calendar until the clocks agree again.
