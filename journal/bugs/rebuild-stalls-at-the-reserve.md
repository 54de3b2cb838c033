# A rebuild at the disk's reserve never ends, and then bars every delete

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Disks of 200 MB were loaded to their reserve. A `DELETE` of three rows flooded a join's view, since a nearly full disk lowers that bound. Its rebuild stood at 58% for good, and even a `DELETE` of one row got `53100`.

**Cause.** The view's [last rows](../last-rows.md) stayed while it was built again, so it needed room for two results. Its steps took all the room that deletes have, and nothing ended a build that had no author.

**Fix.** Last rows go once a disk is at its reserve, also those of a flooded view. They had stayed until even deletes had no room. Builds that have spent a disk are deferred, which frees their rows, and are tried again only while every disk is above its reserve.

**Tests.** `FullDiskTest.aViewThatADeleteFloodsAtTheReserveIsBuiltAgain` and `aRebuildThatCannotFitLeavesTheRoomToDeletes`. Both fail without the fix. So does `aReplaceDoesWithoutACopyThatCannotFit`:
the fix had left a replace's copy out, as another tester (a model) saw in its code. The tester's script passed once for the delete and once for an upgrade.

**Cost.** At the reserve, subscribers of a flooded or replaced view lose the difference, and take a new snapshot. Each try of a rebuild that cannot fit holds up deletes for 20 s and more.

**What was ruled out.** Stopping a rebuild's steps at the reserve. A view that had filled the disk to there would stop just short of its end.
