# How state is laid out

## The problem

A node holds tens of millions of table rows, join rows and groups, and also thousands of states that hold almost
nothing. Every epoch waits for every node, so neither the collector nor a rehash may stall. Checkpoints and spilling come
later, and should be written once, not once for each operator.

## What we built

Everything sits on `Records`: pages of 4,096 packed records of numeric fields.

- **A field is as wide as its values on that page have needed**, from 0 to 8 bytes. A value that does not fit repacks one
  page. We first planned widths from the SQL types. By arithmetic that is 64 bytes for a payment, against about 34 now.
  It would also charge every record for what is nearly always zero: marks, the high half of a sum, the links and match
  counts of a join. Those now take no room until they are used.
- Object cells are codes into a reference-counted dictionary for each column, so a country takes one byte.
- The hash index is in segments of 64 KB that split one at a time. A slot keeps 32 bits of hash, so growing reads no
  records. It costs about 13 bytes a row, which is most of a small row.
- A page that empties is freed. A page that keeps a few rows is reused, but not compacted.

| container | holds | how |
|---|---|---|
| `KeyedRows` | tables | one index, on the primary key |
| `RowBag` | weighted rows, `DISTINCT` values | one index, on all cells |
| `RowMultimap` | each side of a join | a doubly linked chain for each key. Its head is indexed by key and the others by all their cells, so a row has one index entry, and no change walks a chain |
| `SortedRows` | `min`, `max`, ranks, errors | treaps that share one store. A set of one value is one node and one link |

Aggregates store no results. A group's old row is computed when an epoch first touches it. Ranks store no places: one
walk from the top numbers the old and the new order together, and stops at the limit or after the last change.

A sum is two longs, `low + high * 2^64`. Floats and wide decimals are summed as `BigDecimal`, which is exact but
allocates for each row. We have not measured that path.

## Numbers

`StateBenchmark 10000000 500 <table|join|small-groups|large-groups|rank>`, in the tests of `operators`: 10 million rows
in batches of 500, each batch a whole epoch. JDK 25, G1, a 3 GB heap, on a 32-core AMD EPYC that other work kept at a load
of about 30. Rates are millions of rows for each second of the thread's own CPU time, so they leave out the collector's
threads. Each is one run, and runs of the same code differed by up to a third. Bytes are as the containers count them.

| state | rate | batches of 10 | without warming | bytes for each input row |
|---|---|---|---|---|
| table of 11 columns, insert | 3.8 | 2.9 | 2.2 | 47.6 |
| the same, replace | 2.3 | 1.9 | 1.3 | 47.6 |
| join, load 10 million cards | 5.3 | 3.7 | 3.0 | 18.7 |
| join, add payments, one match each | 1.6 | 1.2 | 0.8 | 37.6 |
| `count`, `sum`, keys drawn from 10 million | 3.0 | 2.1 | 1.9 | 18.2 |
| `max`, the same keys | 1.8 | 1.4 | 1.4 | 32.7 |
| `count(DISTINCT)`, the same keys | 2.6 | 1.8 | 1.1 | 36.2 |
| `count`, `sum`, 1,000 groups | 5.2 | | | |
| `count(DISTINCT)`, 1,000 groups | 3.4 | | | 19.6 |
| `max`, 1,000 groups of 10,000 values | 0.6 | | | 15.1 |
| top 10 of 60,000, replace | 0.6 | | | |

*Warming* reads the index slots of the next 128 rows, and then their records, in loops with no dependent loads, before
any of them is looked up. The cache misses then overlap.

The slowest batch of a run took 1 to 71 ms of CPU time. We did not find out why. It was as slow with 1,000 groups as
with millions, which points away from index growth.

## The worst case: large sorted sets

`max` over large groups began at 0.26 million rows a second, and the rank at 0.39. Those figures, and the next, are by
the wall clock on the same busy machine, so the steps are only roughly comparable.

1. We guessed that cache misses were all of it. Each node got an order-preserving 64-bit prefix, and the paths of 64 rows
   were warmed a level at a time. That gave only 0.45 for both. A profile showed that each level of the tree costs several
   dependent loads even in the cache, and that warming was a third of the rank's time.
2. The same profile put a fifth of its samples in walking down to the maximum, twice an epoch for each group. Large sets
   now remember their ends, and small stores are not warmed. That gave 0.6 to 0.75.

It is still several times slower than anything else here. Two ways on were argued, not built:

- Keep only the top of a set sorted, and the rest in a `RowMultimap`. Most changes would cost what a join's do. A
  large group would take over twice the memory, and refilling the top would scan it.
- A hash index and a pairing heap. Inserts would be O(1), but tiny groups, which are most groups, would double in size,
  and the first delete of a maximum would visit every value.

Rows that do not fit have since gone [to disk](state-on-disk.md).

## Known limits

- With `RANK` or `DENSE_RANK`, an epoch walks all the rows that tie within the limit. With no limit, it walks a partition
  from the top down to its last change.
- The dictionary's arrays double by copying, and shrink only when it is empty.
- Weights are longs, and their product in a join is not checked for overflow.
