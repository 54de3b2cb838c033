# A resume from before a replace got none of its versions

**Found by** an independent tester (a model) of the fixes to views.

**How it showed.** A view changed while its subscriber was away, and was then replaced with other columns. `AFTER` gave `42804` at once. Q3 promises every earlier version first.

**Cause.** The name was bound to the newest view, whose columns the client is told. The old view's changes were kept, but nothing knew its columns.

**Fix.** From level 9 on the catalog keeps the replaced view (`FormerViews`). A resume is bound to the view that its name meant at its version (`Catalog.asOf`), in SQL, HTTP and Java alike.
It is then a subscriber of the old view that is behind, which the gateway already served up to the switch.

The work showed a second face. A subscriber of the old view whose changes were no longer kept got `42804` too, which says that nothing is missing. It now gets `72000` (`ViewSubscription`).

| option | why not |
|---|---|
| Give `72000`, as for any gap | It is honest, but the alerts in between are kept, and a reconnection during a change of queries is the usual case |
| Keep only the columns and the key | A user who may not read the tables needs the plan, to tell whether a row in error could show a hidden one |

**Tests.** `SubscriberMigrationsTest.aResumeGetsTheVersionsBeforeOtherColumns`, `aResumeThatCannotGetTheVersionsBeforeOtherColumnsIsToldSo` and `aUserGetsThoseVersionsUnlessTheyMayShowHiddenRows`.

**Cost.** The catalog holds up to 16 MiB of replaced views, for as long as they are among its last 1,024 dropped names. These resumes get `72000`:

- A statement that is described before its parameter is known, as by asyncpg. Its client would decode the old rows by the new columns.
- One of a user who may not read the tables, if an error could spread in the old view. `SoundVersions` would have to read that view, which is gone.
- One from before a [large difference](../../docs/guides/changing-views.md#large-differences) among the old columns, whose last rows go with the old view.
