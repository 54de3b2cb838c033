# `salvage` leaves a folder marked as an older format

**Found by** reading the code, as a lead of an independent tester (a model).

**How it showed.** After `salvage` of a folder of format 4, `identity` still said 4, beside a roster that only this release reads. The older release would not have refused the folder by its format.

**Cause.** Only a node's start read `identity`, which checks and raises the format.

**Fix.** `salvage` reads it first too. So it also refuses a folder of a later release.

**Test.** `ReleasedFormatTest.salvageRaisesTheFormatOfItsFolderAndLosesNothing`.

**Slip.** At first a `salvage` that was refused had raised the format too, which an independent tester (a model) tried. It now judges the request before that.

**Cost.** None.
