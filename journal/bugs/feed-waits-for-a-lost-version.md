# A subscriber waits for ever for a version that was lost

**How it showed.** A subscriber once [stood still among 300 nodes](../stalls-among-300-nodes.md). That has not been reproduced, so this cause is known only from reading, and may not be that one's.

**Cause.** A node's feed holds later versions back until the missing one comes. It gave up only on versions from before the last interruption of the cluster. But `Host.share` drops a version for a guest whose catalog is too far behind, with no interruption.

**Fix.** A feed gives a gap up when it has lasted for 10 s after the node has finished those versions, whatever caused it. Its subscribers then fetch the versions from the shards' kept changes, or get `72000` if those are gone.
At first that left out a feed which gets no later version to show the gap. Now one that has stood still for 10 s gives up the versions that the node had finished before those seconds.

**Cost.** A feed that is merely 10 s late, with no version in that time, has its subscribers fetch too.

**Test.** `FeedTest`, which tests the rule alone.

**What else was weighed.** To give a gap up at once would also hit the version of a replace, which comes by another route and may be overtaken.
