# A suspended view was bound again

Found by an independent tester (a model) of the fixes to SQL and to values.

**How it showed.** The reader of a view that the upgrade had suspended got `0A000` and not `55000`, if its text had `COLLATE`, or under `CREATE TABLE AS`.

**Cause.** A reader binds the view's text again to learn its collations and precisions, and that text is now refused.

**Fix.** If the text of a view with an older plan is refused, its columns' types serve. Cancels and limits still fail the reader.

**Test.** `OldViewTextsTest`.

**Cost.** None.
