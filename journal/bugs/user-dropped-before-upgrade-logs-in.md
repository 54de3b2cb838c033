# A user who was dropped before the upgrade logged in as an administrator

Found by an independent tester (a model) of the operator's tools.

**How it showed.** With no credentials, `bob` was dropped under an earlier release, and after the upgrade read a table that he was never granted.

**Cause.** Dropped names were remembered only from level 6.

**Fix.** They are remembered in the replay of old notices too. That changes no definition's outcome.

**Test.** `LedgerTest.aUserWhoWasDroppedBeforeTheUpgradeIsKnownUnlessARecapCameBetween`.

**Cost and what is left.** None. A recap of format 5 has no dropped names, so those before it are gone from the folders. The changelog has the step for them.
