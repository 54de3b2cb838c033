# A source passed a correction whose key could not be read

**Found by** reading the code, by the developer (a model) of an earlier fix.

**How it showed.** A record that was cut off before its key, or had `1.0` for an integer key, was listed. The source ran on with the old row.

**Cause.** A bad record stalled a source only if its key could be looked up, or it was a delete.

**First fix.** A record that was plainly a row, and might have its key in the bad part, stalled the source if the table had any row. Stray text was still only listed, and broken JSON was searched for keys with a pattern.
That left a value such as `1,2`, which may be a correction or stray text. A fixer (a model) tried a stall at every such value, and undid it, since the manual said that stray text is listed.

**Fix.** One rule: in a keyed table with rows, a bad record passes only if its key can be read and has no row. The search and the guesses at what a record is are gone.
Two ways of reading a key went with them, since each could name the wrong row. A key in broken JSON may be cut short, as 1 for 12. And under `json` a record's own key may be any other of its values.

**Test.** `CorrectionsTest.soDoesAnyBadRecordButOneWhoseKeyIsKnownToHaveNoRow` and `MigratedSourceTest.aRowWhoseKeyCannotBeReadMayBeACorrection`.

**Cost.** Stray text, or a new row with a bad key, stalls a source into a keyed table until `skip_corrections` passes it.
