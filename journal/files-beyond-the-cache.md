# Files that are eight times the page cache

## The problem

We had taken the [real nodes' stalls](true-size.md#builds-under-load) for a lack of CPU. Their profiles say otherwise. A spare that was 16 s behind used 55 to 60% of its core, and its worker under a third. So the worker mostly waited, and reads of files were its largest item.

| of an owner's CPU time, which was 55% of its core | |
|---|---|
| the worker | 51% |
| of that, looking up the keys of writes | 22% |
| of that, building the table's key filter | 9% |
| `pread`, in all threads | 15% |
| the threads that prefetched | 5 to 10% |

## Reading ahead

Linux takes a read beside cached pages for part of a stream, and reads ahead: by up to 8 MB on a machine of the same image. We infer that this pushed out the blocks that lookups needed, but did not record the real disks' counters.

Files are now opened for random reads, and each reader says what it will want by `posix_fadvise`. That replaces the pool of 16 threads, which [an earlier entry](beyond-memory.md#overlapping-cold-reads) chose because the JDK hides a file's number. One `--add-opens` shows it.
A run notices by itself that it is read in order, and then announces as much as it has read, up to 1 MB. So scans, merges and expiry need no code of their own.

`O_DIRECT` for scans would keep them out of the cache, but would slow every node whose files fit in memory. It was not built.

## One filter, not two

A table of 142 million rows had its keys in the cache twice: 213 MB of the runs' Bloom filters, and about 270 MB of key filter, in room for 430. Every correction asks all the runs' filters, so those were read from the disk again and again. A cold start also had to read the whole table to build the key filter, on the worker.

| option | |
|---|---|
| Build the key filter in spare time, or store it | Both filters would still not fit |
| A key filter over the short runs alone | A merge moves keys from long runs to short ones, so it would have to know each segment's epochs |
| Only the runs' filters, at 12 bits | Among 100 runs, every second new key would read a block in vain |
| **Only the runs' filters, at 16 bits** | 284 MB, and one new key in seven reads a block, mostly of a short run. It costs half a byte of disk for each stored row |

A key filter is still built where it fits beside them. Pages that have been asked since their last turn stay in the cache, so those that one correction has loaded no longer push out the table's.

## Measured

In [the model of three nodes](spare-time.md#measured), an owner with no task had these rates:

| | before | with hints, and one filter |
|---|---|---|
| read from the disk | 17 to 32 MB/s | 3 to 6 MB/s |
| asked for by the node | 20 to 28 MB/s | 11 to 20 MB/s |

That is one run each, and we did not time the two changes apart. Both runs had filters of 16 bits. Asking the runs' filters now takes about 2% of the core.

In an aggregate of the whole table from cold files, the scan had 69% of the query's CPU time. The hints, which fetch single pages, had 12% of it, and 29% in a selective filter. We did not measure the cold roofline again.

`LIMIT 2` took 280 to 330 ms. A default read first waits for an epoch of 190 ms to close, so the goal of 100 ms cannot be met with such epochs.
