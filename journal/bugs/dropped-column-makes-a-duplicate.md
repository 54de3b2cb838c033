# After `DROP COLUMN`, a revision that is sent again is a duplicate key

**Found by** two independent testers (models): of other systems' bug reports, and in a review of the design.

**How it showed.** A row that was sent again just as `SELECT` showed it got `23505`, and failed its statement.

**Cause.** The stored value of the dropped column was compared with the new row's NULL.

**Fix.** From level 8 on, only live columns are compared. Older logs must still refuse the write, which `Format7Test` checks.

**Test.** `DroppedColumnsTest`, seen to fail.

**Cost.** None.
