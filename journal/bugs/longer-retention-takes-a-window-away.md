# A longer retention takes a window away

**How it showed.** An independent tester (a model) kept daily counts under a retention of an hour, and set it to 30 days. Today's row left the view, though no row had left the table. No release had this.

**Cause.** A day had become a short window, and its start was before the horizon, which the old retention had set.

**Fix.** A horizon records the retention under which it moved, and a window leaves whole only if it was short by that.

**Test.** `RetentionTest.aLongerRetentionTakesNoWindowAway`.

**What else was considered.** Taking the horizon back would also let older rows in at once, but every view of windows would have to be built again.
