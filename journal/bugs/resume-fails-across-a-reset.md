# A subscriber that resumes across a rebuild gets 72000

**Found by** the simulator's `--windows` seeds, about once in 20 to 80.

**How it showed.** `RESET (retention)` suspended a view after version 242, and its rebuild took over at 252. A subscriber that resumed after 242 was told that the difference was too large.

**Cause.** The suspension left no sign in the kept changes, so the subscriber passed over the empty versions up to 251. `ViewSubscription` then looked for last rows of exactly 251, and those are of 242.

**Fix.** A subscriber that has passed into a suspension from a version before it has that view's last rows. The first try also let one resume from a version within the suspension, which `LargeVersionTest` forbids.

**Test.** `SimulationTest.windowsThatExpireKeepThePromises` failed at seed 68 of `bc85246c`, which passes with this change alone. There is no scripted case yet, and a change of timing moves the seeds.
