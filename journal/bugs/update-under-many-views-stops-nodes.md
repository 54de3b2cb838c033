# A large UPDATE under a dozen views runs nodes out of heap

**Found by** `CrossedLoad`, with seed 1 at ten times its rows. A CI run then showed it at the test's own size, with an `UPDATE` of 12 MB, on a busy machine.

**How it showed.** Twelve views read a join of 117,000 rows of 1 kB, on three heaps of 256 MB. One `UPDATE` changed every row. Two nodes ran out of heap. A second run, from a script, stopped two as well.

After the first run, one node did so again in its replay. The next start replayed only the tables. It had every row, and the `UPDATE` then went on to its end. A minute later, six of the thirteen views were live again and the rest were still being built one at a time.

**Cause.** A committed write's rows move in steps of 32,768 keys. A step was let in by the size of its keys and rows, but twelve views made two rows of each. Heap dumps showed 30 to 45 MB in parcels that are kept to be sent again, and as much in memtables, where both together may take 32 MB.

**Fix.** The steps are sized by what they cause. Each shard counts the bytes of all changes that it makes, sends and receives. It offers the next arc so that this comes to half of its [bound for a stage](../../docs/internals/backfill.md#halts-and-rebuilds), and the shortest offer holds for all.
Other writes' part is left out by their share of the shard's input, with a moved byte counted 16 times.
The first step is a few rows, and none has over four times the keys of the last. The next is read only at a version that has the last.

| tried | result |
|---|---|
| Estimate a row's cost on the gateway, from recent writes and the number of views | Built first, and replaced. It knew nothing of a row's width until some had moved, nor of a hot shard on another node. No node stopped in one run of the case, but its `UPDATE` had not ended after 300 s. An independent tester (a model) of the core then found that 1,500 views which took no row made an `UPDATE` crawl, so that small writes behind it failed |
| Let the shards choose, and move all keys that they answer with | Views still flooded. Shards that had got little offered long arcs, and their rows went to the one that had asked for a short one |
| Grow only by the length of the arc | Argued against. A node that takes over passes the moved rows at no cost, and would meet the rest at full size |
| Count all work on a shard as the step's | Landed, and mended. An independent tester (a model) of the fix had a steady load on another table. The steps stayed at one row a shard, and an `UPDATE` moved 12 rows a second where it had moved 400 |
| Go by memory alone | `FullDiskTest` filled a disk, with a step of about 1,000 keys of 5 kB. The bound for a stage has the disks' room in it |

**Test.** `MovePaceTest`: wide rows, rows that a join makes wide, and a kill halfway. All three were seen to fail with the first fix, since their views flooded. A fourth has other writes beside it, and was seen to fail while those counted as the step's.
The case itself ran once more on real nodes, on a busy machine. The `UPDATE` took 219 s, all twelve views were right, and none was built again. Six samples of the live heap had 85 to 126 MB. That tester's `UPDATE` took 4.3 s, and no small write failed. Beside the steady load, the other tester's `UPDATE` of 60,000 rows took 79 s, and one-row writes waited up to 58 s for it.

`CarelessTest` had waited for ever after two nodes had died, since its time-out could not interrupt a read of a socket. Its connections now have a time-out too, and its other cases fail at once.

**Cost.** Each of a large write's three passes begins with up to seven small steps, of two or three epochs each. A build's work counts as the step's own, so the steps may stay at their first size while one runs. Beside a heavy load, rows that cost far over 16 times as much as that load's may still flood their views, which are then built again.

**Left.** A move that takes over 60 s makes other writes of its rows fail with `57P03`, as it did before this fix. `write_times_out_behind_a_move` is expected to fail.
