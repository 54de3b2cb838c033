# Shared columns of zeros gave wrong sums over a join

**How it showed.** At `8093d11b`, 6 of 24 simulator seeds had wrong counts and sums in a view over two joins. It was never released.

**Cause.** A delivered batch has one object for all its columns of zeros, and `Batch.gather` had been made to keep such sharing. `Preaggregation` gathers a copy and adds its sums to that in place, which then changed other columns too.

**Fix.** `gather` gives each column its own array again, and says so (`1b31f75c`). Copying in `Preaggregation` would have kept the saving, and left the trap for the next caller.

**Test.** `BatchTest.gatheredColumnsShareNoArrayEvenIfTheirSourcesDo`.
