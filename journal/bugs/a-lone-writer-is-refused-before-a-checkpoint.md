# A lone writer is refused just before a checkpoint makes room

**Found by** `MovePaceTest.otherWritesDoNotKeepItsStepsSmall`, in CI.

**How it showed.** One client wrote wide rows under twelve views, one write at a time, and got "the cluster is overloaded". The test passed at `53d24383f` and failed at `2f8e19d8e`.

**Cause.** Recent changes were over their limit, so the write waited. Their memory comes back after the next cut, which is up to 500 ms away, and once the versions before that cut are unreadable, which takes 500 ms more and moves in steps of 250 ms. A write waited only 1,000 ms for room. In the failing run, most earlier waits took 700 to 1,000 ms, and the refusal came as the memory was given back.

**Fix.** A write waits one second more if recent changes held it up while its node had no other write under way and checkpoints were not behind.

**Test.** That one, unchanged.

**Cost.** If the memory does not come back, such a write is refused a second later.

**Not tried.** A cut as soon as writes stop, or keeping versions for less time. Those would shorten the wait itself, but cost more checkpoints or fail more reads.
