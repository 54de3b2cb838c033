# The tests that changed at the end of format 9

An independent tester (a model) read every existing test, checker and rig that changed from `dc55884a6` to `d63e24f89`. It asked whether each is as strict as before, or follows an intended change. The page of promises did not change.
The verdicts come from reading, except where a run is named. [The check before this one](changed-tests-on-starved-machines.md) covers starved machines.

## Looser than was needed

The same tester tightened these in `79e069123`. Each tightened test of the simulator passed once, as did the two Python cases. None of them had hidden a bug.

| test | what was looser | now |
|---|---|---|
| `Simulation` | Two seeds in seven got one or two runners, also among CI's 96 with guests. So the tests of takeovers and heirs lost those seeds for the default | Those 96 have three runners again. Only seeds from 100,001,004 on draw fewer, and `fewerRunnersKeepThePromises` makes six such runs |
| The excuse for a routing term | The checker had been wrong about a node that is the first to adopt a roster. But its fix took either roster, so a node that lagged was excused by a change of owners in an earlier term | It takes the newer of the two. The seed that showed the checker's fault was not run again |
| The rig's `must` | After an answer in doubt it takes "already exists" for done, which a set-up needs. But a refused connection counted as in doubt, as it long had for a duplicate key. So just after a start, a name that had wrongly come back could pass | Only a statement that was sent can have been saved |
| `test_upgrade_forgets_a_named_definition.py` | Its repeats got 480 s, and not 90, since they wait for builds. A repeat that hung for minutes after those would have passed too | It fails after 90 s with no build under way. Builds still have 480 s, so it does not bound their speed as it did |
| `LargeExpiryTest.aViewThatShowsFewOfThemGoesOn` | A new query needed a checkpoint first, and the old one got that wait too | The old case has no wait |
| `wide_partition_ends_subscription.py` | It is expected to fail, and went from 30,000 rows to 80,000 since the smaller case is fixed. That left the fixed case with no test on real nodes | 30,000 rows are its control |

## Changed with the product, and as strict

| test | verdict |
|---|---|
| `DrainPaceTest` | The allowance and the cap doubled on purpose. The range of 7 to 11 is narrower than twice the old one, and the cases of memory and of a slow step are the same |
| `WriteRouteTest`, 190 ms | Epochs from 200 ms on now have another rule. The bound is still half an epoch. With a stream that does wait, the test fails at 189 ms against 95. A new case keeps the old numbers for lone writes |
| `PaceTest` | It demanded that slow versions never lengthen epochs, which is no longer the rule. It now has both sides of the new threshold, the limit and the way back |
| `Bank.follow` | It repeats after `08006` for 120 s, so it would not notice a check that fails now and then. But it used to try again after any error, and with the check of transactions off. On the whole it is stricter |
| The two deleted tests of expiry | Their bugs are fixed, and `LargeExpiryTest` counts the same changes, and checks their cause too. It has smaller data and smaller passes, so no test has those sizes on real nodes |
| `failed_search_runs_anew.py` | Deleted. `FailedRepeatsTest` has both kinds of statement and five more, and repeats them on another node |

## Stricter, or the same

`FullDiskTest`, `KeptRowsTest`, `PlainOutcomesTest`, `MonitoringTest`, `CheckedRun`, `test_first_snapshot_of_a_tree_stalls.py` and the model of takeovers check more. Three Python tests are back in CI.
The others gained cases, or only followed signatures and fixtures. The golden list of codecs has two new fields of format 9, which is not released.

## The four that the last check found weaker

| test | verdict |
|---|---|
| `StarvationTest` | All three guards have cases again. With each guard taken out of the product in turn, and then the bound on takeovers, the matching case failed. **The rule is still milder than the old one,** [on purpose](guards-against-repeated-moves.md): 8 s after a roster and not 20, no such wait for an owner that is 4 s behind, and a first mark of 10 s and not 300. A request that is not granted now stands while its cause lasts |
| `SparesTest` | As strict. The promotion has 2 s again |
| `Forest` | Nearly as strict. Beyond its neighbours, only an epoch's relay may send, and only to another relay. The test works out the relays by itself. The design needs that exception |
| The halted copy | As strict, for the new rule. `HaltedCopyTest` has a flood and full disks, with the errors and the subscriber's rows. The old demand for a difference went with the old rule |
