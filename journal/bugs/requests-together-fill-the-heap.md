# The shares of requests add up to more than the heap

**Found by** a tester (a model) who went through the docs' admitted gaps.

**How it showed.** A crowd of `COPY`s, sorts, groupings, subscribers that did not read, and `INSERT`s with huge defaults left 92% of a 256 MB heap in use after a full collection. The node lived, and the whole cluster refused writes.

**Cause.** Each kind of request had its own share, and those came to over 130% of the heap.

**Fix.** They count towards one more limit, of half the heap. A request that holds up to 1 MiB is not refused for it. In one run of the same crowd after that, the heap never got nearly full.

**Left.** Caches, recent changes and links are outside it, so all shares together are still over the whole. The watch on the heap answers that.

**Test.** `MemoryAccountsTest`, which failed with the joint limit taken out.

**Cost.** A large request gets `53200` sooner beside large ones of other kinds.
