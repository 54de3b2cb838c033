# A suspended view lost its last rows when a view that it reads was built again

Found by reading, by the model that [kept other last rows through an upgrade](upgrade-costs-a-view-or-its-last-rows.md). Another reproduced it on folders of 89464723.

**How it showed.** Two views that had run away read a live view. After the upgrade a read of their last rows gave `55000`. By the code, any rebuild of that input did the same.

**Cause.** A rebuild gives every reader a new query version, and that of a suspended one had no rows.

**Fix.** If its columns and key are the same, the new query version takes over the frozen operator and the suspension. So its last version lies before its own first one, which the gateway and the shards now allow.

**Test.** `UpgradesTest.suspendedViewsOverALiveOneKeepTheirLastRows`, which was seen to fail.

**Cost and what failed.** The rows stay on disk until the view is replaced or dropped, as with no rebuild. My first try changed only the gateway. The shards then said that the version was not kept, and the read was asked again without end.
