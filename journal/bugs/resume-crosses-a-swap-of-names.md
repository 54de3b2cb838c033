# After a swap of names, a subscriber resumes on the other relation

**Found by** three independent testers (models): of clients' records, of the write path, and of the console.

**How it showed.** `alerts` was renamed away, and `alerts_new` took its name. `SUBSCRIBE alerts AFTER v` then gave the newcomer's changes, with no error, to a client that held the old view's rows.

**Cause.** A resume has only a name and a version, and the catalog did not know when a relation had got its name.

**Fix.** `NameHistory` dates the names that relations lose. It compares the catalogs before and after each epoch, so no kind of definition can forget to tell it. `ClientSubscription` applies two rules for SQL, HTTP and Java alike:
a subscription ends with `42804` before the version at which its name passes to another relation, and a resume from before that version gets `72000`.

**Wrong guesses.** The reports advised refusing a resume if another relation had the name at its version. That is not enough. A stream that stays open through the swap gets later versions of the old relation, and would resume from one of those.
Refusing every resume across a rename would be safe, but breaks the promise that renames keep subscribers. My first rule also counted tables that had been dropped long before the client's version, and so refused good resumes.

**A Java subscriber** reconnects by id. If it did so after a rename, and a new relation took the old name later still, it went on with its own relation. A program that then passed its version to `subscribeAfter` under the old name got the newcomer.
Each request now carries the name that the program gave, so the first rule holds through any number of reconnections: `aJavaSubscriberEndsWhenItsFirstNameIsTakenThoughItHasReconnected`. For a client of format 8, the node still takes the name at the client's version.

**Test.** `SubscriberMigrationsTest`, of whose 29 cases 19 failed before these fixes.

**Cost.** Subscribers of the old relation now end at a swap, where they used to go on. The catalog snapshot grows by up to 1,024 dropped names, from level 8 on. A relation that was ever migrated cannot be resumed across the upgrade.
