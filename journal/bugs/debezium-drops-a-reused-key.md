# A key that was deleted and inserted again was missing under Debezium

**Found by** an independent tester (a model) of sources under migrations.

**How it showed.** The revision was the database's counter of versions, and started at 1 again.

**Cause.** The new row lost to the tombstone of the old one.

**Fix.** A database's events in one partition are in their true order, so their rows beat any tombstone. A repeated insert is followed by its repeated delete. Topics of several partitions still go by revisions alone.

**Test.** `CorrectionsTest.aKeyThatADatabaseInsertsAgainBeatsItsTombstone`.

**Cost.** A new kind of logged mutation.
