# The console shows deleted rows, or another view's, as live after a migration

**Found by** an independent tester (a model) of the console, as three bugs.

**How it showed.** After `DROP COLUMN`, a followed table kept deleted rows. After a rename of a column and a reconnect, its cells were NULL. An added column never showed, and a swap of names mixed two views.

**Cause.** The page ignored every `columns` event but the first, and let its `EventSource` resume after any error.

**Fix.** It starts over from a snapshot, and says so, at `42804`, at a refused resume, and whenever the description differs. An open stream is not told of added or renamed columns, so the page asks for the description every 5 s.

**Test.** Four cases in `console-cases.js`, in Chromium, seen to fail with the old page.

**Cost.** One short subscription every 5 s for each page that follows a relation.

## A user's own schema, a plain rename, and notices

**Found by** an independent tester (a model). The page asked for the description without the subscription's search path, so it looked a bare name up in `public`. And it took a refusal for no news, so a renamed table stayed live under its old name, with its old columns for good.

**Fix.** It asks with the subscription's own parameters, and starts over if that is refused, which shows the reason. `POST /v1/sql` also dropped all notices, so a skipped `CREATE TABLE IF NOT EXISTS` looked done. Its answer now has `notices`, without those of a build's progress.

**Test.** Two more cases in `console-cases.js`, seen to fail.
