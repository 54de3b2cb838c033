# An analyst reads on after her revoke, through her own function

**Found by** an independent tester (a model) of users and grants.

**How it showed.** An administrator's view, granted to her, called her function. She replaced its body to read `salaries`. After her revoke the view still gave her new salaries. Her plain view under his did the same.

**Cause.** The check of a read stopped at the first owner who may read everything. And a function read with the rights of the view's owner alone.

**Fix.** `Permissions.mayReadThrough` follows every input. Beneath a view that is not the reader's own, a function's owner must be allowed its inputs too. Older levels keep the old walk, since a replace and the dates of grants rest on it in a replay.

**Tests.** `RightsOnTheWayTest.anAdministratorsViewLendsNoRightToHerText` and `aCallerWithRightsOfHisOwnNeedsNoneOfTheFunctionsOwner`.

**Cost.** A read of an administrator's view by another user walks its inputs. Not measured.
