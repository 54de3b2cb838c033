# A wiped owner with no room keeps a cold start from serving

**Open.** Found by an independent tester (a model) of [the fix for a full joiner](cold-start-fills-a-joiner.md). It shows without that fix too.

**How it shows.** All three nodes restart, one with an empty folder and no room for its copies. It stays the owner of three shards, and none of those becomes active. No read is answered, though the other two have everything. With room, or if only that node restarts, the cluster serves.

**Cause.** From reading: the history that an owner needs waits for room like any copy, and the shard is not handed to a complete replica. No fix was tried, for lack of time.

**Test.** `wiped_owner_has_no_room` is expected to fail.
