# An error in a sort column did not reach subscribers

**How it showed.** Random history 204: a view could not be read, for `integer out of range`, while its subscriber held ordinary rows and no error. The release, which stored no order, is right.

**Cause.** A view stores what it is sorted by in columns that only reads get. The step that puts a row's doubts into its cells took those columns for ones that show, and so left an error there alone. A row whose presence was in doubt then reached subscribers as a sure one.

**Fix.** An error in a sort column goes into the row's other cells, like any hidden doubt.

**Test.** `InnerOrderTest.anErrorInASortColumnShowsToSubscribers`, which failed before the fix. Nothing else was tried.
