# The console calls a saved write undone, and an undone table done

**Found by** an independent tester (a model) of the clients.

**How it showed.** `INSERT ... RETURNING _version; BEGIN; SELECT 1 / 0; COMMIT` saved the row, which was labelled "undone". `CREATE TABLE u AS ...; SELECT 1 / 0` made no table, and was shown as done.

**Cause.** The node warned of saved statements only outside a block. The page did not know the tags of definitions that wait for a commit.

**Fix.** Over HTTP the warning comes in a block too, and `client_min_messages` no longer hides it. The page treats `CREATE TABLE`, with or without `AS`, and `ALTER TABLE` as it does writes.

**Test.** "a write that was undone is not shown as done", in `console-cases.js`.

**Cost.** A `CREATE TABLE` before an error is labelled "may or may not be saved", also where it surely is.
