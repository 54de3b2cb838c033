# A source passed a correction whose key could not be read

**Found by** reading the code, by the developer (a model) of an earlier fix.

**How it showed.** A record that was cut off before its key, or had `1.0` for an integer key, was listed. The source ran on with the old row.

**Cause.** A bad record stalled a source only if its key could be looked up, or it was a delete.

**Fix.** A record that is plainly a row, and may have its key in the bad part, stalls it if the table has any row. To stall at every bad record would let any stray text stop a source, so one with no column's field is still only listed.

**Test.** `MigratedSourceTest.aRowWhoseKeyCannotBeReadMayBeACorrection`.

**Cost.** More stalls, also for new rows with a bad key. `skip_corrections = 'all'` passes them.
