# Results and loads of any size

**Problem.** A `COPY TO` of 2 million rows was "too large", and a `COPY FROM` had to fit in a third of the heap.

## Out

| option | |
|---|---|
| Pages by hash range, each a read of its own | Not one version. Only argued |
| The client pulls from the shards | A shard keeps a version's recent rows in memory while it is read, so one idle cursor would in the end stop all writes. An error could follow rows. Only argued |
| **The shards send parts as fast as the gateway's disk takes them** | Built (`b776de0b`). The answer is whole and checked before its first row leaves, and a change of owners just starts it again |

The price is the result's size on disk, and the wait for the first row. A sorted result would need a merge of runs, which is not built.
At first only parts before a shard's last went to disk. A test in which each shard scanned its rows in one slice showed that the last ones alone can be too much.

## In

A `COPY` promises that bad data saves nothing, so it cannot save as it reads. Transactions already keep their rows on disk, check them all and save them in parts, so a large `COPY` becomes one.
That reads each key twice, and smaller ones keep the direct way.

Three nodes with 512 MB each, on four cores of a busy machine, took 3 million rows of four columns in 28 s and gave them back in 4.8 s (`aa611f3f`, one run, compared with the file). A snapshot of 2 million took 3.5 s.

## Long INSERTs and JSON Lines

Both now have a short way for plain values, which never gives an error. It declines, and the general parser gets the whole input, so messages and positions cannot differ.
`dunlin interfaces --rows 500000` on three nodes that shared four busy cores, median (range) of three rounds, in thousand rows a second:

| way | `4d506f46` | with `0f8240f2`'s change |
|---|---|---|
| `insert-values` | 37 (34 to 39) | 64 (50 to 67) |
| `http-json` | 342 (334 to 344) | 486 (485 to 562) |
| `copy-csv`, not changed | 743 (644 to 845) | 743 (738 to 977) |
