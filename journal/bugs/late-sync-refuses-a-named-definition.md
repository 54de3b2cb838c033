# A named `CREATE TABLE AS` is refused if its `Sync` comes late

Found by an independent tester (a model) of the fixes of lone writes.

**How it showed.** With a `Flush`, and the `Sync` 0.15 s later, it got `0A000`. With both in one packet it worked, and so did both at `89464723`.

**Cause.** From reading: a statement with no `Sync` behind it waits for a commit, and a definition that waits is refused under a name.

**Fix.** Open, and not tried.

**Test.** `late_sync_refuses_definition`, which is expected to fail.

**Cost and what else was tried.** None.
