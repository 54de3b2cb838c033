# Large writes show in one version

A [staged write](staged-writes.md) is saved whole, but its rows move to their tables over many epochs, and each epoch was a version.
An independent tester (a model) sent one zero-sum `INSERT` of 300,000 rows, and a subscriber of the total got 19 other totals. A reload in one commit doubled its table for a while.

## Options

| design | verdict |
|---|---|
| Move all rows in one epoch | Tried before. An epoch's changes must fit in memory, with all that views make of them |
| Serve reads from the version before the move | Shards keep past versions in memory, for 5 s. To hold one through a move is to hold the move. It would also lack the small writes that were saved since |
| Mark the partial versions as incomplete, as those in doubt are | A subscriber would still get each passing total, and a rule would fire on it |
| Put a mark among the changes that shards keep | A version with no changes for a view has nothing to carry it, and reads need the answer too |
| Remember the tables of each move, and look up a view's inputs when it is asked | The catalog has no plans of past query versions, so a resume across a replace could not tell |
| **The catalog remembers the relations of each span of partial epochs, and gateways pass over those** | Built |

## How it works

`PartialVersions` follows from the definitions alone, so every node has the same, and nothing is recovered after a fault. A read waits for a version that is whole for all its relations.
`WholeWrites` sums a subscriber's changes by key until then, in the buckets on disk that large differences already used. Shards and views do no more work than before.

## What needed care

- **The seal's own epoch** is partial, since a write that waited behind the seal may move a row in it. The drop's epoch is whole, but counts as partial: a subscriber's node may get its changes before its barrier, and all nodes must give the write the same version.
- **Short replaces.** Shards leave out the old row of a view's replace. Then a total that went from 0 to 100 and back would be sent as a replace, and a delete would carry a passing value. So they keep old rows while any stage lies under the view.
- **Floods.** A large write may flood a view, whose subscriber then crosses to the rebuilt one. The sum is kept above that crossing, and must not end at a version that the view lacks.
- **`AFTER` a partial version.** A small write is acknowledged with one. The subscription goes back to before the move.
- **Starvation.** Writes that overlap leave no whole version. To make every large write wait for every other would hold small ones behind a huge one of another table. So a node asks for a `SealPause` only while one of its readers waits.
- **Slow subscribers.** One that still reads a large version would be cut off by the next move. It leaves the feed instead, and fetches from the shards later.
- **Expiry** would be summed with the write, and lose its cause. So it waits, under the views that the write reaches. One slice could not take all that a move has paid for, so the sweep catches up in steps.
- **Sinks** kept a transaction open until they had the cluster's newest version, which may now be minutes away.
- **Lookups for writes** still see partial versions. They wait for their own keys, so transactions and sources go on during a move.

## What is left

Readers of the write's tables are late for as long as it moves, which is why `write_mode = 'parts'` exists. Each subscriber has a sum of its own, also where several follow one relation.
A truncate that comes through Debezium is not staged, and still shows over several versions.

## Tests

`WholeVersionsTest` scripts the cases above, but for the sinks and the lookups. `SinkTest` sends a large write to a sink. With `--staging`, the simulator's readers and subscribers check `NO_VERSION_HAS_PART_OF_A_WRITE` under every fault.

On four node processes of 384 MB that shared four cores, three clients each sent three named `INSERT`s of 200,000 rows at once, and one node was killed. Subscribers of the table and of its total got six versions with changes, all whole.
The slowest of 51 reads of the total took 5.0 s, and the slowest of 160 reads of another table's view 0.7 s.
