# A key that was deleted and inserted again was missing under Debezium

**Found by** an independent tester (a model) of sources under migrations.

**How it showed.** The revision was the database's counter of versions, and started at 1 again.

**Cause.** The new row lost to the tombstone of the old one.

**Fix.** A database's events in one partition are in their true order, so their rows beat any tombstone. A repeated insert is followed by its repeated delete.
With several partitions, that alone would let an old row of a moved key beat its delete. So `KeyOrder` judges an event against another partition's delete by timestamps. If revisions and timestamps disagree otherwise, the key may have been used again, and the source stalls.

**Test.** `CorrectionsTest.aKeyThatADatabaseInsertsAgainBeatsItsTombstone`, and `KeyOrderTest`.

**Cost.** Two new kinds of logged mutation. A killed connector's repeats can stall a source with revisions, if their keys have just moved.
