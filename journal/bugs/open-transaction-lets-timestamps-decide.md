# A record that waited behind an open transaction overwrote its correction

**Found by** an independent tester (a model) of the fixes to sources.

**How it showed.** A source was stalled by another producer's open transaction. A record waited behind that, and its correction, from a slow clock, went to another partition. At the commit the old value came back, with no stall or reject.

**Cause.** Only a reader that failed [marked its waiting records](stalled-source-guesses-the-order.md), and this stall throws nothing.

**Fix.** Once an open transaction shows as a stall, `PartitionEnds` marks the records from its start on at each look.

**Test.** `fixed/test_open_transaction_lets_timestamps_decide.py`.

**Cost.** A transaction of over 10 s can lead to a stall for the order, if its partition's keys also go to others.

**Since then.** The marks are gone, because [timestamps no longer decide](source-guesses-the-order-of-two-partitions.md#timestamps-no-longer-decide) for any record.
