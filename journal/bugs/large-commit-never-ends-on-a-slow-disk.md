# With one slow disk, a large commit never ends

**Found by** an independent tester (a model) of the fixes to commits.

**How it showed.** A commit of 60 MB got no answer in 80 s while one disk took a second for each sync.

**Cause.** It came with [whole commits](../atomic-commits.md). A shard's pieces were prepared one after another, with a sync each, and its promise to keep the epoch open ended after 10 s. Every attempt was lost.

**Fix.** Each piece renews the promise, and a commit sends up to a 64th of the heap without waiting. A write whose attempts keep failing ends after 60 s.

**Test.** `ReservationsTest.eachPieceOfASlowWriteKeepsItsEpochOpenForLonger`.

**Cost.** All tables wait for that epoch, for a few syncs.
