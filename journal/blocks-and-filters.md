# Blocks that are read in place, and one filter for a store

## The problem

On five machines at 300,000 events/s, the check for a new key took 12% of all CPU, sorting and encoding 7%, and merging 8%. A third of all garbage was the state tree's.

**Method.** Twelve deltas of one shard under the full set, with 350,000 events, were taken from a running cluster and replayed on one thread, with files in memory. The machine was busy, so times vary by a fifth. Bytes are exact.

| for each event | `08332dc8` | `d879f7d3` |
|---|---|---|
| sort and encode | 2.1 µs, 3.7 kB of garbage | 1.8 µs, 0.8 kB |
| merge, joining every store | 1.7 µs, 4.8 kB | 1.25 µs, 0.8 kB |
| scan of the payments | 132 ns, 468 B | 80 ns, 125 B |
| a payment that is in a file | 3.9 µs | 3.7 µs |
| a new delta, and a merged one | 184 B, 159 B | 152 B, 136 B |
| a new key, with 12 million keys in 15 runs | 960 ns | 135 ns |

## Sorting in borrowed arrays

Each row was copied five times on its way through a merge, each time into new arrays. Now all columns are lanes of one array that is used again, and objects are codes of a dictionary, so the sort, the fold and the encoder see only numbers.
That took four fifths of the garbage, but under a third of the time: what is left is spread evenly over hashing, sorting, folding, packing and unpacking, at about 90 ns a row. [Merging less](who-merges.md#merging-less) did more.

A lookup now searches its block where it lies, and decodes eight keys in place of 128. That only paid for blocks twice as long. Its time is in copying and checking the block, parsing the lanes' headers, and asking the other runs' filters.

## Bytes

| change | why |
|---|---|
| patches | Two inputs in a hundred have a time from anywhere, so every block's times took 35 bits. Sums and amounts have long tails too. The form is chosen from 16 sampled values, which costs about a tenth of an encoding |
| a column as a copy of another | Joins keep a key twice, and a device's id is mostly its card's |
| blocks of 256 rows | Each block repeats its dictionaries and headers |
| filters of 12 bits, from 16 | They were a third of a narrow row. New keys no longer reach them |

A payment went from 27.8 B to 22.9, of which 8 are its random id. Not built: one dictionary for a run (about 3 B an event), decimals as packed numbers (3 B), and compressing the kept changes (perhaps 10 B, at 20 ns a byte).
Together they would not reach the goal of 100 B a copy. That takes storing fewer rows.

## One cache miss for a new key

| option | |
|---|---|
| One stored filter for all of history (argued) | Every cut would rewrite it |
| Stored fingerprints that merge without the rows (argued) | 23 bits a key in a young run, and a second format |
| One table of fingerprints and run numbers (argued) | It would serve revisions too, but every merge has to update it |
| **A Bloom filter in memory, built from the runs' keys** | Nothing is stored, so a failover loads nothing. Until it is built, lookups ask each run as before |

It has a part for each arc of 32,000 keys, so no step of building is long, and a cache that is too small holds some of the parts. Checking a key and adding it touch the same line.
A store earns its filter by the lookups that it would have spared, and added rows spend that credit. So no operator has to say whether it wants one, and a store that is only written never pays.

One aggregate over one table had become dearer when tables moved into the tree: 9.4 µs an event against 7.6 in `5bce8da`. At 800,000 events/s on the five machines it is now 6.8 against 6.1, so half of that loss is left.

On the five machines, the table's lookups went from 12% of all CPU to 2.7%, with revisions. The first figure is of a build before `08332dc8`, at 300,000 events/s, and the second is at 250,000.
