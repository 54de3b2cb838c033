# On full disks, each retry of a named write is called unknown

**Found by** an independent tester (a model) who checked clients' records under faults. `5074c773` has it too.

**How it shows.** The disks are at their reserve. A named write gets `53100` once, and `40003` at every later try, though none is saved. The repeat of a saved write gets `40003` too, and not its first answer.

**Cause.** The first try registers its key before it is refused. The gateway refuses later ones before any shard is asked, so `FailedRepeat` knows only that there was an earlier try, and [must not say that nothing is saved](repeat-after-revoke.md).

## What is left

All of it: the known issue `full_disks_call_a_refusal_unknown`. Nothing is lost, and the same key works once there is room. The guide now lists this cause of `40003`. These options were weighed by reading, and none was built:

| option | why not |
|---|---|
| Give every such try `53100` | A saved write would again look refused. `FailedRepeatsTest.onANodeThatRefusesWrites` forbids that |
| Recall the first try | A recall settles an unsaved write as refused for good, so its key would not work once there is room |
| Let a barred repeat go through its trial, and refuse it only if a piece is new | This looks right. But it changes the admission of all writes on full disks, and needs long runs of the simulator |
