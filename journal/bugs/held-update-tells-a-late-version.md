# An `UPDATE` that held its row is told a version after later writes of it

**Found by** an independent tester (a model) of the core.

**How it showed.** Subscribers saw the write in version 59, and the next write of its row was told 61. Its own `RETURNING _version` gave 62.

**Cause.** It went through its stage, and a staged write is told a version that follows the stage's drop.

**Fix.** A [held write](guarded-update-gives-up.md) that fits in an epoch is saved as any other, and has its own position. It no longer waits for disk after its commit either. A large write still gets a version after all its rows have moved.

**Test.** `GuardedWritesTest.aHeldRowIsToldTheFirstVersionThatHasIt`.

**Cost.** None.
