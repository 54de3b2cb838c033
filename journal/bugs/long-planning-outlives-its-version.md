# A read that took long to plan got `57P03`

**Found by** the checks of [planning in the background](planning-ignores-the-time-out.md), which left it as a known issue.

**How it showed.** A read of 45 scans with 97,000 keys each was never answered while any table took writes.

**Cause.** Its version was chosen before it was planned. Shards keep a version for about 5 s, and each new try planned it all again.

**Fix.** A plan that took long is kept for the next try, unless it rests on its version, by probes or by times. Such a plan is made again with less: first without finding its keys' shards, and then without probes.
Holding the version on all shards meanwhile was not tried, since one slow read would then cost memory everywhere.

**Test.** `IndexReadsTest.aReadWhosePlanningOutlivesItsVersionIsAnswered`, which failed before. The script of the known issue passes too.

**Cost.** Such a read asks all shards, and without probes it may get `54000`. By the code, one that reads its version or a table's horizon still fails if merely splitting its plan takes over 5 s.
