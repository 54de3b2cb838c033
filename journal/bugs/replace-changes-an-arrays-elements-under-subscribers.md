# A replace changes an array's elements under its subscribers

**Found by** a fixer (a model), by reading, and then in a test.

**How it showed.** A view's `INT[]` became a `BOOLEAN[]`. Its subscribers were not ended, and a binary one got `22P02`.

**Cause.** `View.fitsSubscribersOf` compared only kinds of type, and all arrays are one kind.

**Fix.** It compares the elements' kinds too, from plan version 8 on, since older replaces must be replayed with the origins that they got.

**Test.** `SubscriberMigrationsTest`, seen to fail.

**Cost.** None.
