# Merges, copies and deletes fill the disks, and no node starts again

**Found by** independent testers (models) of durability and of stress, and by one who went through the admitted gaps.

**How it showed.** At the reserve, a `TRUNCATE`, some `DELETE`s, a due merge or the copies after a failover took the rest. All replicas stopped with `No space left on device`, and again at each start.
A `DROP TABLE` could leave the disk full for minutes.

**Cause.** Only the gateway and scratch files asked for room. A delete stores its rows once more, and gives them back only in a merge that writes the shard's other rows again.
With writes refused there was a cut only once a minute, and small deltas kept large packs from being deleted.

**Fix.** `Room` shares out the free bytes.

- A merge or a copy of history books its length first, and gives up if another program takes the room.
- Deletes and expiry leave enough to merge the largest shard. They wait while merges for garbage run, and get `53100` after 20 s with none.
- Each barrier carries the least spare room of any owner, as one bit for each power of two, since barriers are joined by OR. Unsaved changes and unfinished writes are bounded by it.
- On a short disk, cuts come every 2 s, and the merge that gives back most goes first. What a delta pins in its pack counts as garbage.
- A ballast file of 8 MB is deleted by a start that finds no room.

**Wrong guess.** One floor for all merges. A disk that another program had filled was under it, so the merge after a `DROP` could never start. Such a merge may now take an eighth of whatever is left.

The first fix also held expiry only once no room at all was spare. An independent tester (a model) filled all disks with it, since slices that were logged before then reach the disk only at the next cut.
Each slice now gets a part of the spare room, less what is unsaved. `FullDiskTest` also showed that a merge gave up its booking for bytes that it still held in memory.

The same tester filled them with one small `UPDATE` under a join, and with the move of a hot key. What a pass may send, and the steps of builds and moves, now follow the spare room too.
At first unsaved writes could take all spare room, so expiry found none at the reserve. They now take under half. On a small disk the log's segments are shorter, since one of 64 MB was never given back.

**Tests.** `CheckpointsTest.aCopyOfHistoryWaitsForRoomAndHoldsUpNoCut`, and `FullDiskTest` in the simulator, whose disks fail a run if they are overfilled. `BallastTest` checks when that file goes and comes back. In one run on real nodes whose disks
another file had filled to the last block, all three started, and took writes 8 s after a `DROP TABLE`.

**Cost.** The reserve is at least the largest shard, so with few shards writes stop much earlier. Large deletes go in rounds. A stand-in with no room leaves its shard at two complete replicas. Speed was not measured.

**Left.** If another program fills a disk while more than the ballast is unsaved, the node needs room from outside before it starts.
