# A new source's row lost to a lower revision

**Found by** an independent tester (a model) of the fixes to sources. The [rule for old events](second-source-replays-an-old-delete.md) had caused it.

**How it showed.** One of PostgreSQL's tables had a key at revision 5, and another got it later at revision 1. If the first one's source was created second, the table kept revision 1, with no reject or stall.

**Cause.** `RivalSources` went only by the database's order.

**Fix.** A row with a higher revision than the other source's is saved, unless its own topic goes on to delete the key. Without that exception, a row that had moved and begun anew at revision 1 would be overwritten for good.

**Test.** `SourceFamilyTest.aNewSourcesRowBeatsALowerRevisionUnlessItHasMoved`.

**Cost.** At the first such row, a reader reads the rest of its own topic once more.
