# A user read, through her own view, what a table held while she was revoked

Found by an independent tester (a model) of clients and connectors.

**How it showed.** After a revoke, a secret that was written and masked, and a new grant, `SUBSCRIBE mine AFTER` an old version gave the secret. The same on the table gave `72000`.

**Cause.** Only the right to the subscribed relation had a date. A view goes on computing while its owner may not read its inputs.

**Fix.** When a view that nobody but an administrator could read becomes readable again, all its readers' rights are dated anew. That is found by comparing catalogs, so a grant, a new owner and a replace all count.

**Test.** `UsersTest.aViewShowsNoChangesFromWhileItsOwnerWasRevoked`.

**Cost and what else was tried.** Each epoch that changes the catalog checks the views that have an owner or a grant, which was not measured. Following the inputs' dates at the time of the `SUBSCRIBE` would have missed a view that was since replaced to read something else.
