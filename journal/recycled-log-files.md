# Log segments that are written over old ones

**Problem.** Every write and every epoch's close waits for a sync on three nodes. A sync of an append also records the file's size and its new blocks.
In a profile at 15,000 events/s the log's writer took 7% of a node's CPU time, and a quarter of that was the inode.

## Options

A loop of writes and `fdatasync`, with the options in turns, 600 times each, on ext4 on a busy virtual machine. CPU time, and the median wait, in µs:

| bytes a sync | append | zeros written 256 KiB ahead | an old file |
|---|---|---|---|
| 300 | 106, 297 | 79, 232 | 78, 233 |
| 4,000 | 164, 480 | 85, 247 | 83, 245 |
| 16,000 | 167, 453 | 86, 230 | 75, 225 |
| 64,000 | 192, 487 | 120, 281 | 89, 263 |

Zeros gain nearly as much, and need no change of format. But they write every byte twice, and cloud disks ration bandwidth. So files are recycled. The zeros were built only in that loop.

## Telling stale bytes from records

A header's check already covered its segment and offset, so an old record fails in its new file. That is not enough. A payload holds users' bytes, and can hold the image of a header for a
later segment. Start-up searches the whole stale tail for a seal, and a forged one would turn the tail into damage. So a recycled segment has a random salt of 64 bits.
It is in the file's name: in a first record, one flipped bit would hide the whole segment, and look like a torn tail.

Bad bytes in any segment but the last are damage. So the writer cuts the stale tail off, and syncs that, before it begins the next. `RecycledSegmentsTest` has these cases. `MemoryDisk` shows stale
bytes after a crash and in a torn write's hole, so `CrashTest` and the simulator meet them too.

## What it gains by itself

Five nodes of 6 cores shared one disk on a quiet machine, at 420,000 events/s under 3,000 queries. Three runs each of 44 s, in turns, at `c06bf11f` (`try/waits-knobs`). Answers were not checked.

| | append | recycled |
|---|---|---|
| a sync, p50 in ms | 0.7, 0.7, 0.6 | 0.4, 0.4, 0.5 |
| cores in the logs' writers | 0.47, 0.42, 0.42 | 0.34, 0.33, 0.33 |
| `INSERT` p50, ms | 11.8, 11.5, 10.0 | 9.5, 10.0, 10.3 |
| revision p50, ms | 76, 67, 61 | 61, 63, 64 |

**A wrong guess.** A barrier came 12 ms after the first close, and we blamed the shared disk. It is still 11 to 13 ms, of which the syncs are about one. So this change is worth
half a percent of the CPU time, and about a millisecond of a write. Its effect on results is within the noise.

## Costs

A node that has filled a segment holds up to two more segments' worth of disk, and a start reads one stale tail. Neither was timed. The spare still has the inputs of an old segment, until it is written over.
A simulated disk of 48 MiB ran over with a spare, so a disk whose reserve is too small for full segments keeps none.
