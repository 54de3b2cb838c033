# A resume fell through the search path to another relation

**Found by** an independent tester (a model) of the core.

**How it showed.** `SUBSCRIBE spend` followed `ana.spend`, which was dropped or renamed. `AFTER` then gave the changes of `public.spend`.

**Cause.** A subscription watched only the names before its own on the path, and a resume only the history of the relation that it found.

**Fix.** A subscription ends when its name comes to mean any other relation of the path. A resume is refused if another has had an earlier name of the path since.

**Test.** `SubscriberMigrationsTest.noResumeFallsThroughTheSearchPath`.

**Cost.** A rename that uncovers another relation now ends such subscriptions.

**What an independent tester (a model) of this fix found.** The path left out the user's own schema while that did not exist. Subscriptions now watch the whole path.
