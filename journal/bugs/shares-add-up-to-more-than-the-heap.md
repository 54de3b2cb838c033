# Requests, caches and the other uses together may take more than the heap

**Found by** a tester (a model) who went through the docs' admitted gaps. It is what [the joint limit of requests](requests-together-fill-the-heap.md) left.

**How it showed.** From the sums, and not in a run: requests could take half of the heap beside full caches, definitions, recent changes, links and connectors.

**Cause.** Each use was held only to its own share.

**Fix.** They count against one limit: the heap, less what an idle node holds, less a sixth for one epoch's incoming rows. The uses that cannot be refused count first. Large requests get what those leave, and caches what is left then, down to two fifths of their share. If the first alone pass the limit, writes wait, since recent changes and links come of those.

**Test.** `MemoryAccountsTest.requestsAndCachesGetOnlyWhatTheOtherUsesLeave`.

**Cost.** A large request gets `53200` sooner on a node that is busy or has large definitions. Caches shrink beside large requests, which slows views. Neither is measured.

**Left.** A request of up to 1 MiB passes whatever the sum, so that a crowd cannot stop small ones. A cache is evicted up to 2 s after its room is taken. The Kafka clients' own buffers, the traces of producers, and messages that are early or unconfirmed have only their own limits. The watch on the heap is the defence for all of those.

| other option | why it lost |
|---|---|
| Cut every share until they add up | They come to over three times the heap, and few peak together. A `COPY` or a query of a third of today's size would be refused on an idle node |
| Count caches as they are when a request asks | A request grows faster than they are evicted, so it would be refused beside memory that is only borrowed |
| Call the node full past the limit | Links peak in a failover, which would then refuse writes and end builds |
