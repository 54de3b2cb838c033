# An upgrade cost a view that worked, and a suspended view's last rows

Found by reading, by the model that built [the upgrade](../levels-and-upgrades.md), and then shown on real nodes.

**How it showed.** A replace whose join runs away was under way at the upgrade. Afterwards the view was suspended, where its last query version should have gone on. And a view that was suspended with rows had none.

**Cause.** The upgrade made every waiting change live, and then built it. It also threw away every view's operators, with the frozen ones that hold last rows.

**Fix.** A waiting replace is put aside in the recap. Once the last query versions are built again, one node binds its text and logs the order `Resume`. From there it is an ordinary replace.
A later replace of that view, or a drop of anything that it names, ends it. A suspended view's frozen operator stays, since it does no work. Its rows are what the earlier release gave.

| other options for the replace | why not |
|---|---|
| Give it up | A build is promised to outlast a cold start, and nearly all would have succeeded |
| Keep it among the waiting changes | It conflicts with the rebuild of its own view, and of any that it reads |
| Make it live, and fall back if it fails | By then other views may rest on its columns |

**Test.** `UpgradesTest.anUpgradeCostsNoViewThatWorkedAndNoLastRows`, on folders of both releases. It was seen to fail with either half of the fix taken out.

**Cost.** Such a view is built twice, and reads give its last query version in between. The recap of format 6 has one more list. Nothing was measured.

## What is left

In these cases the read gives `55000`.

- **Format 4.** I tried to keep those rows too, and the test found none: the conversion leaves out all operators' stores. It could take those that are frozen at its cut. But a view that the log's tail suspends at that very cut would then read as empty,
  with no error, and the rules cannot know which cut a shard opened. Converting all would lengthen every upgrade for state that is thrown away. `format_4_loses_last_rows` shows it.
- **A suspension after the last checkpoint.** Old operators do not run in the replay, so the last version is never reached. Running them would bring back the faults for which they are halted. `late_suspension_loses_last_rows` shows it.
  A later fixer (a model) tried letting the operators of format 5 run. That case then passed, and so did `UpgradesTest`, in one run each. It was not kept, for reasons from reading: every upgrade would run state that may be damaged, which has stopped nodes,
  and today's functions would compute the tail, so the rows could differ from those that were read before under the same version. Running only the operators that the tail will suspend narrows that to such upgrades, and was not built.
  Giving the rows of the last checkpoint instead would take back a version that readers have seen.

A view over a live view lost its rows too, which [is fixed](rebuild-costs-a-suspended-reader-its-rows.md).
