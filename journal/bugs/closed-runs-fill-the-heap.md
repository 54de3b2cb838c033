# After a large write of wide rows, all writes are refused for memory

**Found by** the author, by running the case of wide rows again after its first fix.

**How it showed.** No node stopped, but an `UPDATE` of 400 MB at a heap of 256 MB ended with `40003`, and later writes got `53200`. A heap dump had 145 MB in the queues of the page caches.

**Cause.** A closed run stayed in its cache's queue until such runs were most of it. One that was made in memory kept all its bytes alive meanwhile, and wide rows have few pages for their bytes.

**Fix.** The queues are cleared of closed runs whenever a megabyte of those has gathered.

**Test.** `PageCacheTest`.

**Cost.** A pass over the queue for each large memtable that goes. Not measured.
