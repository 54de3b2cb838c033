# A resume crossed a swap whose new relation was made in the same transaction

**Found by** an independent tester (a model) of the core.

**How it showed.** After `BEGIN; CREATE ... spend_new; DROP spend; RENAME; COMMIT`, a subscriber that resumed from just before the commit went on with the newcomer's changes, and its copy stayed wrong.

**Cause.** The first fix of swaps went by renames between committed catalogs. A relation that was uncommitted or staged has versions, but had no former name there.

**Fix.** A relation that comes into view counts as renamed at that moment.

**Test.** `SubscriberMigrationsTest.noResumeCrossesToARelationThatWasUncommitted`.

**Cost.** One more entry in the catalog for each relation that a transaction makes.
