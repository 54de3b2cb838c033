# A source passed a correction whose key could not be read

**Found by** reading the code, by the developer (a model) of an earlier fix.

**How it showed.** A record that was cut off before its key, or had `1.0` for an integer key, was listed. The source ran on with the old row.

**Cause.** A bad record stalled a source only if its key could be looked up, or it was a delete.

**Fix.** A record that is plainly a row, and may have its key in the bad part, stalls it if the table has any row. To stall at every bad record would let any stray text stop a source, so one with no column's field is still only listed.

**Test.** `MigratedSourceTest.aRowWhoseKeyCannotBeReadMayBeACorrection`.

**Cost.** More stalls, also for new rows with a bad key. `skip_corrections = 'all'` passes them.

## What is left

A value that is no JSON and has no key, such as `1,2`, may be a correction or stray text, and nothing tells which: `keyless_correction_is_only_listed`.
A fixer (a model) tried a stall at every value that cannot be parsed, once the table has a row. The script then passed, but this file's test and `CorrectionsTest.soDoesOneOfTheDefaultFormatWhereverItsKeyCanBeFound` failed.
Both send stray text, which K2 and the manual of 5074c773 say is listed while the source goes on. So that was undone. To search such text for stored keys was weighed, but any number in a log line would then stop a source.
