# Past failures as scripts

`PastFailuresTest` replayed the seeds that had found bugs. A seed's run depends on all of the engine's timing, so the worry was that coming changes would void them.

## They were void already

Each fix was taken out again, one at a time, and its seeds were run. Ten of the eleven cases still passed. Together they took 63 s.

| case | its seeds, without the fix | its script, without the fix | where |
|---|---|---|---|
| a write reaches an owner that is recovering | pass | passes | `PastFailuresTest` |
| a late copy of a refused write is saved | pass | fails | the same. This script was there before |
| a read asks for a version that is gone | pass | fails | the same |
| a node that was voted out denies a version | fail | fails | the same |
| newcomers are taken for wiped disks | pass | fails | `DamageTest` |
| a write that a drop cut in two gets no answer | pass | fails | `PastFailuresTest` |
| a trial by an owner that was voted out counts | pass | passes | `StaleTrialTest`, which was there before |
| waiting input of two plans is mixed | pass | fails | `BacklogTest` |
| a subscription starts past its view's end | pass | fails | `PastFailuresTest` |
| a lone owner confirms an old catalog | pass | fails | the same |
| a power cut undoes a join | pass | fails | the same |

Every script asserts its situation. Where that is a race, it tries a row of offsets, and asserts that some fall inside, or on both sides.

## The two that pass without their fix

Both reach their situation, and check the outcome. The engine has changed around them, and other code seems to give the same protection now.

- With the test of `firstLive` taken out of `Epochs.isLive`, no node got ready while another's log was held up, at any of 16 offsets. A term begins only once every shard has reported.
- With `Writes.resend` no longer sending a write back to its trial, `StaleTrialTest` passes, since a node that was voted out gives up all its writes. A [later script](changed-tests-for-format-8.md#tests-that-were-flaky-or-loose-in-5074c773) has a gateway that stays in the cluster, and fails without the fix.

## Narrower than their seeds

- The two plans are given to `Backlog` directly, after a check that the stage may be overtaken. No run with a wrong sum was found.
- The lone owner is cut off, and not voted out, which it cannot tell apart.
- The join asserts that each node which told of a new voter still knows it after a power cut. That is the cause of the lost majority.

## Other options

| option | why not |
|---|---|
| Keep the seeds, and assert a count of the situation | Each change of timing would fail the test, and need a search. One of these bugs showed in one seed in 3,600 |
| Keep the seeds beside the scripts | They are ordinary random runs by now, and `SimulationTest` has hundreds |
