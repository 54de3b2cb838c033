# A step of the clock looks like refused writes

**How it showed.** In [one run](../second-redesigns-against-the-release.md) of `hour-six`, 96% of the inputs counted as refused, though the client had counted no refusal.
From outside, the run took 28 s too long, and its check found half of the usual rows.

**Cause.** It is in the benchmark. The generator dates payments by its start and the monotonic clock, and the cluster expires them by the wall clock.
After a step of 28 s, every payment is 28 s older than meant, for the rest of the run. Nearly every write then has a correction that is past the retention of 60 s. The cluster rightly rejects it, and `AgedRows` sends it again.

That run's clocks were not recorded, so this rests on a reproduction. A preloaded `clock_gettime` put the wall clock of the generator and three nodes ahead by 28 s, at 30,000 events/s under 300 views.
99.8% counted as refused, the client counted none, and the answers were right. The p99 did not rise at the step, and was 154 ms after it.

**Fix.** Such a run cannot be saved, since its table has the wrong size for a whole retention. `ClockWatch` fails it, and names the step as the first reason.

**Test.** `ClockWatchTest`, which covers that class alone.

**What else was tried.** I suspected that a backlog of expiry starves input. So two of three nodes were frozen for 28 s of a 60 s retention (`--faults outage`), at the same rate.
They then saved 82,000 events/s, and were level 16 s after their return. That includes sending the aged writes twice. Each figure is from one run.
