# An added column took a dropped one's path, though records had its own field

**Found by** an independent tester (a model) of the fixes to sources.

**How it showed.** With `paths = 'amount: legacy.dollars'`, `DROP amount` and `ADD amount`, a record with both `legacy.dollars` and `amount` was saved with the former. The source ran. 5074c773 did not have this.

**Cause.** A dropped column's path [goes to the next column of its name](change-of-type-drops-a-sources-path.md). The field of that name stalled the source only if the path gave no value.

**Fix.** It always stalls it. A source notes the paths of dropped columns, so a path that the user has set since stalls nothing. `ignore_fields` keeps the inherited path. An earlier guess was that no `ALTER SOURCE` could say that.

**Test.** `MigratedSourceTest.aDroppedColumnsPathDoesNotHideTheFieldOfItsHeir`, which had expected the path to win with no stall.

**Cost.** One more stored option. A change of type needs one `ALTER SOURCE` if records have both the path and a field with the column's name.
