# A subscriber cannot resume across a rebuild, or a replace with a large difference

**Found by** independent testers (models) of the clients and of the known issues.

**How it showed.** With 600,000 rows on heaps of 256 MB, `AFTER` a version from before a large correction gave `72000`. So did a live subscription at a replace that changed every row.
Another tester saw a subscriber of a flooded view told that its query had run away.

**Cause.** The old rows went at the switch, so only a subscriber that had read them by then could cross. The shards' own difference is held in memory. They also read both results whole before they checked that bound.
The wrong reason was a shard's, which knows only that a view has halted.

**Fix.** The shards keep the old query version's [last rows](../last-rows.md), and the subscriber's node works the difference out on disk. The shards read the two results in turns, and give up as soon as what has not cancelled passes the bound.
A subscriber that meets a halt in a fetch waits for the logged reason.

**Tests.** `LargeVersionTest`'s three cases of a rebuild and `LargeReplaceTest.aSubscriberResumesAcrossASmallDifferenceAndOneThatFitsInNoHeap` fail if the node works out no difference.
`aVersionFromWithinARebuildIsNoPlaceToResume` fails if it starts from rows of another version. The wrong reason and the shards' early stop have no test of their own.

**Cost.** Up to four past results of a subscribed view stay on disk for as long as its changes. Meanwhile its changes are kept with their old rows. There is one more order for builds.

**Left open at first.** [Shared, moving and small views](shared-or-wide-replace-ends-subscriptions.md).
