# Tombstones left hours early east of UTC

Found by an independent tester (a model) of the write path.

**How it showed.** With `timezone = 'Asia/Tokyo'`, a lower revision came back seconds after a delete.

**Cause.** Tombstones are dated in UTC, and were compared with a horizon in the table's zone.

**Fix.** From level 6, their horizon is the earlier of the zone's and UTC's.

**Test.** `TombstonesTest.aTombstoneEastOfGreenwichLastsItsWholeRetention`.

**Cost and what else was tried.** A tombstone may stay longer by the zone's offset. Dating them in the zone was dropped: it helps no stored tombstone, and a change of zone would make them early again.
