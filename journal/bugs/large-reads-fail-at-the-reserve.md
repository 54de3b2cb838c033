# Large reads and new subscriptions fail at the disk's reserve

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With 20 to 46 MB free and heaps of 256 MB, `SELECT *`, `COPY TO` and `SUBSCRIBE` of a table of 116 MB got `53100` on every node. The manual says that reads always go on.

**Cause.** A large result is put whole on the answering node's disk before its first row is sent, and may take that disk only down to half the reserve.

**Fix.** Open. Three designs were worked through against the code, and none was built.

| option | what stands in its way |
|---|---|
| Send the parts as they come, and let the shards wait for the client | A client that pauses keeps a version open on every shard, and so the files that a merge would free, just when room is needed. While memory is crowded, all large reads wait for the oldest, which would be that client's. A failover would end the read after some of its rows, where it now starts over unseen |
| Read one stretch of keys at a time, as the client asks | A version stays readable for 5 s, and deletes go on, so the stretches would be of different versions |
| Let the result spend the reserve | It is for the log and the merges, and the tester's table would not have fitted anyway |

The first is the one to build, with a limit on how long a shard waits.

**Test.** `large_read_needs_disk`, which is expected to fail.
