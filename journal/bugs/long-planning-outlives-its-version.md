# A read that took long to plan got `57P03`

**Found by** the checks of [planning in the background](planning-ignores-the-time-out.md), which left it as a known issue.

**How it showed.** A read of 45 scans with 97,000 keys each was never answered while any table took writes.

**Cause.** Its version was chosen before it was planned. Shards keep a version for about 5 s, and each new try planned it all again.

**Fix.** A plan that took long is kept for the next try, unless it rests on its version, by probes or by times. Such a plan is made again with less: first without finding its keys' shards, and then without probes.
Holding the version on all shards meanwhile was not tried, since one slow read would then cost memory everywhere.

**Test.** `IndexReadsTest.aReadWhosePlanningOutlivesItsVersionIsAnswered`, which failed before. The script of the known issue passes too.

**Cost.** Such a read asks all shards, and without probes it may get `54000`.

## Many conditions

A fixer (a model) who looked for the rest found that a join with 38,000 conditions got `57P03` after a minute, whatever it selected. `FilterPushdown` looked each condition up in a list of the others.
It now asks the condition itself, which gives the same plan. A like read then took 5 s on real nodes. No test covers that, since only its time differs.

## What is left

A read whose plan rests on its version still fails if merely splitting it takes over 5 s: the known issue `long_planning_outlives_its_version`. Its values would have to be put into the split plan, and not before.
Any read fails if the choice of its indexes takes over a minute.
