# A resume crosses to a relation that hides its own on the search path

**Found by** an independent tester (a model) of [the fix for swaps](resume-crosses-a-swap-of-names.md).

**How it showed.** A user followed `fees` of `public`, and a view in her own schema was renamed to `fees`. Her next resume gave that view's changes. The new default `search_path` made this easier to meet.

**Cause.** Both rules compared full names.

**Fix.** A subscription also ends when a name before its own on the path is taken. A resume across a rename is refused if any schema has or had a namesake.

**Test.** `SubscriberMigrationsTest`, seen to fail.

**Cost.** That refusal also meets clients that name the schema.
