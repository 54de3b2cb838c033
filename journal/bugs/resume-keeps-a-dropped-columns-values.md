# After a change of type by a new column, a resumed subscriber keeps the old values

**Found by** an independent tester (a model) of the clients.

**How it showed.** Add `euros`, fill it, drop `amount`, rename. An `EventSource` resumed by itself, and kept `amount` 250 where the table had 2.50.

**Cause.** The subscriber was never sent the fill, and nothing told it that `amount` was now another column.

**Fix.** Columns' names follow [the rules for relations' names](resume-crosses-a-swap-of-names.md). A stream that has resumed ends at any reuse of a name, since the node cannot know which columns its snapshot had.

**What was not done.** The report advised refusing a resume across any drop that follows an added column. Most tables would then lose the promise that a subscriber can resume after a drop.
So a client that matches columns by position alone must still read the new description at a resume.

**Test.** `SubscriberMigrationsTest`, seen to fail.

**Cost.** Adding a column under a dropped one's name makes resumed subscribers take a snapshot.
