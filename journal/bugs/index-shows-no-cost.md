# `dunlin.queries` showed no cost for an index

Found by an independent tester (a model) of users and their rights.

**How it showed.** An index's costs were NULL, even to an administrator.

**Cause.** They are shown to whoever may read the view, and nobody may read an index.

**Fix.** An index asks that of its relation.

**Test.** `OperatorViewsTest`, which was seen to fail.

**Cost.** None.
