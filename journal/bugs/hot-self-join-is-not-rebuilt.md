# A flooded view of a self-join with a hot key does not come back

**Found by** `CrossedLoad`, with seed 3 at four times its rows. **It is still open, and no fix has been tried.**

**How it showed.** A view joined 240,000 items with their rates, and with the items again, on heaps of 256 MB. One item was the partner of 99% of them. A correction of the rates flooded the view.
Each rebuild then failed, and reads got `55000` for as long as they were tried, which was two minutes. The nine other views of that load came back, and no node stopped.

**Cause.** Not confirmed. A build takes a table in slices, and here one table is on both sides of a join. The slice that brings the hot partner probably meets all the rows that have come before it, however small it is.

**Test.** The known issue `hot_self_join_is_not_rebuilt`.
