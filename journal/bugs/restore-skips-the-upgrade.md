# A restore of a backup of format 7 skipped what the upgrade does

**Found by** an independent tester (a model) of the operator's tools, in two ways.

**How it showed.** A table with `\S` in a `CHECK` took no more rows. A renamed view's leftover came back, and hid a table.

**Cause.** Level 8 was added to the restore's list of levels that need nothing, before its upgrade came to need these two steps.

**Fix.** The restore takes both steps.

**Test.** `CatalogVersionTest.aRestoreOfLevel7BringsNoneBack`. Only the tester's script shows the `CHECK`.

**Cost.** None.
