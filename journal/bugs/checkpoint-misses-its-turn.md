# A checkpoint misses its turn, and all writes stop

**Found by** the simulator, in seed 100003959 at commit 16ed4831.

**How it showed.** One node's clock went back twice. No later cut became safe, so a shadow never opened, and after 20 s the cluster would refuse every write as overloaded.

**Cause.** A save that must wait set a timer, and was then held against the clock. The timer came while the clock said too early, and nothing woke the replica again. A real node's clock does not go back, so this was not shown on one.

**Fix.** The timer alone ends the wait.

**Test.** `DiskFaultsTest.aCheckpointIsSavedThoughTheClockGoesBackWhileItWaitsForItsTurn`. A first version moved all clocks back in small steps, and passed without the fix.

**Cost.** None.
