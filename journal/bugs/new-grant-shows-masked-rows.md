# A new grant showed what a replace had masked

Found by an independent tester (a model) of users and grants.

**How it showed.** A view was replaced to mask card numbers, and then granted. `SUBSCRIBE ... AFTER` an earlier version gave the whole numbers.

**Cause.** A grant had no position.

**Fix.** Each new reader's position is kept with the grant, and `AFTER` an earlier version gives `72000`. That covers rows that an `UPDATE` has masked too.

**Test.** `UsersTest.aGrantDoesNotReachBackBeforeIt`.

**Cost and what else was tried.** The catalog's recap has those positions, marked by a negative last user id. Grants from before level 6 have none, and reach back as before. Keeping the query version in place of the position would have missed tables.
