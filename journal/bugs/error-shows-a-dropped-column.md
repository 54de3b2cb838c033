# An error shows the values of a dropped column

**Found by** an independent tester (a model) of users and grants.

**How it showed.** `passport` was dropped from a table with no key, before the table was granted. The detail of a view's error named the failing row by all its cells, that one included.

**Cause.** The search for an error's cause listed all stored columns.

**Fix.** It leaves out dropped ones. New plans [do not have their values](dropped-column-breaks-ties.md) beyond the scan.

**Test.** `DroppedColumnsTest`, for views from before and after the drop. It was seen to fail.

**Cost.** None.
