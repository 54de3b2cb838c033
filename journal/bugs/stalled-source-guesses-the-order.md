# A stalled source guesses the order of two partitions

**Found by** an independent tester (a model) of the fixes to sources.

**How it showed.** While a source was stalled, a correction with a slow clock reached another partition 5 s after its record. In 2 of 8 sources the old value stayed, with no stall or reject.

**Cause.** By reading, a stalled reader's retries keep `RecordArrivals` from marking that time as a gap.

**Fix.** Open. None was tried.

**Test.** `stalled_source_guesses_the_order`, which is expected to fail, and rests on a race.

**Cost.** None yet.
