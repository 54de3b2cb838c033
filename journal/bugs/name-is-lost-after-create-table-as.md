# A write loses its `write_id` after a `CREATE TABLE AS` in the same text

**Found by** an independent tester (a model) of the core.

**How it showed.** Each repeat of the text saved its rows again.

**Cause.** Committing a staged table cleared the name, which was already the next write's. And `CREATE TABLE IF NOT EXISTS ... AS` took the name on its first try only.

**Fix.** Only a named transaction clears the name. A named `CREATE TABLE AS` with statements after it is refused.

**Tests.** `RequestsTest.aNameOutlastsTheCommitOfAStagedTable`.

**Cost.** None.
