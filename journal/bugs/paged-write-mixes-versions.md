# A very large `UPDATE` or `DELETE` saves a mix of versions

**Found by** an independent tester (a model) of the write path.

**How it showed.** With no fault, `UPDATE items SET price = (SELECT rate FROM rates)` on 600,000 rows saved three prices while the rate changed. A `DELETE` of all but the current generation took rows of two generations.

**Cause.** A write with too many keys for one read is taken in pages, and each page was a read of its own, at a later version. It could also see part of a commit to its own table.

**Fix.** One read asks all shards at one version, and their answers to the query's fragments go to the gateway's disk, by shard. A page finishes the query over some shards' rows of the table, and all rows of the others.

| option | verdict |
|---|---|
| Start over if another table has changed | A busy table would stop it for good |
| Keep only the other tables' rows | Pages would still see part of a commit to the table itself |
| Have the shards keep the version | They would hold all that is staged meanwhile in memory |

**Tests.** `LargeWritesTest.allPagesHaveOneVersionOfEveryTable`, which failed before, and `withNoDiskForItsPagesOnlyADeleteOfOneTableGoesOn`. Both of the tester's scripts now pass.

**Cost.** Such a write needs disk on its node for the keys that it finds, and gets `53100` without. Not measured.

## With no disk for the pages

Deletes must go on at the reserve. So with no room for its answer, a `DELETE` of one table still read each page at its own version. It took 59 of the 100 rows that another commit brought after its first page.

**Fix.** The delete first reads the count and a checksum of its keys at one version. If its pages then have other keys, it saves none of them, and [stages its condition](delete-with-no-room-is-saved-in-part.md) if it can. That stage now fixes its rows. It begins at one version on all shards, and lists the keys that are written later.
A piece leaves those out, unless they matched at the start. The catalog refuses to begin one while a committed stage's rows move to its table, and the statement then starts over.
Both rules hang on the name of the stage's `CHECK`, so a logged stage replays as it ran.

| option | verdict |
|---|---|
| The checksum alone | Steady inserts would stop the delete for good |
| The stage alone, and `53100` for a delete that cannot have one | It was built first. An independent tester (a model) showed a regression: under half the reserve, deletes with a costly condition or in a transaction were refused, though their keys fitted |
| Have the session leave out all listed keys | A write of a matching row is always on its way as the stage begins, and each would spoil it |

The first build left the right rows, and still counted them: an outcome lists its keys only if they are fewer than the piece's, and the piece had been cut first.

**Tests.** `LargeWritesTest.withNoDiskForItsPagesADeleteTakesNoPartOfALaterCommit` and `MatchedRowsTest.aPieceLeavesTheRowsThatHaveComeToMatchSinceTheStart` failed before. `MatchedRowsTest.noneBeginsWhileTheRowsOfACommittedWriteMove` failed without the catalog's rule.

`withNoDiskForItsPagesOnlyADeleteOfOneTableGoesOn` has the deletes of the regression.

**Cost.** One more scan. With no disk for its pages, a delete with a costly condition or in a transaction gets `53100` if matching rows come or go while it reads.
