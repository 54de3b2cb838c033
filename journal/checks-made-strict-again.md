# Checks that were made strict again

| check | what it let pass | what it asks now |
|---|---|---|
| The simulator's bad sectors | Once a machine had had one, any reopening of its shards excused a replay, and any number of rosters in the last reads | Each reopening needs a read that really failed, or a flipped bit. An outage is excused only by damage that is met during it. Last reads that meet damage are made again until they pass under one roster, and no process may repair a shard twice |
| Versions with no end | `Transcript` asked the product which versions were in doubt, and `Watcher` took any | Both require that doubt, and `Doubts` also judges from what all subscribers are told. After such a version, the next that anyone gets as complete must lie beyond a skip |
| `KeptChangesTest` | 24 MiB on a disk after a `DROP` | 16 MiB, as at first. That took [a fix](bugs/packs-outlast-a-drop.md) |
| The minority in `dunlin chaos` | Writes in the first 5 s, if three nodes or more were cut off | No write that came after the cut |

The model of `--expiring` now knows that [a put leaves alone](bugs/row-in-flight-wipes-an-added-column.md) a column that was added while it was on its way. The order of two writes in one epoch then matters, so it reads that from the logs.
