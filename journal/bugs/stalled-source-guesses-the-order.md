# A stalled source guesses the order of two partitions

**Found by** an independent tester (a model) of the fixes to sources.

**How it showed.** While a source was stalled, a correction with a slow clock reached another partition 5 s after its record. In 2 of 8 sources the old value stayed, with no stall or reject.

**Cause.** Each try of a stalled reader looked at its partition's end, so `RecordArrivals` saw no gap, though nothing was saved. The record that caused the stall had come in no gap either, and could be read last.

**Fix.** Once a reader has failed for about 2 s, it marks all its unsaved records, and those up to its next look, as it would after a gap. The marks are saved with its progress, so they outlast an `ALTER SOURCE`.
A mark at each failure was weighed. It would have a brief failover stall each source that lags and whose keys move.

**Test.** `fixed/test_stalled_source_guesses_the_order.py`.

**Cost.** A producer that spreads a key's records over partitions can turn any stall into one for their order.

**Since then.** The marks are gone, because [timestamps no longer decide](source-guesses-the-order-of-two-partitions.md#timestamps-no-longer-decide) for any record.
