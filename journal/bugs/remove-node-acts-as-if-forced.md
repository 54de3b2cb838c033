# `remove-node` acts as if forced, or long after it failed

**Found by** two independent testers (models), one of the operator's tools and one of the core under faults.

**How it showed.** One node of five died, and two of its group-mates returned with old folders. The cluster waited for the dead one. `remove-node` with no `--force`
gave it up, and the table was lost. So did a request that had failed earlier, for want of a majority. And a failed `remove-node --force` of a paused node removed that node
at its next restart, long after it had come back.

**Cause.** `--force` was checked once, by the node that was asked, against a roster that could be old. Only the member's id went on, so the vote and the placement took every removal
for forced. The request stood until the member was up with another process, which a paused one never is.

**Fix.** A petition says whether a removal is forced. The quorum does without a member only if it is, and `Placement` refuses any other removal that would begin a history.
A member that the vote waits for needs `--force`, whatever the last roster says that it holds. A request lapses after 5 s. The command repeats it, and stops doing so 8 s before it reports a failure.

**Tests.** `RemovalTest`, and `PlacementTest.onlyForceRemovesAHolderOfAShardWithNoCompleteReplica`.

**Cost.** Petitions have another wire format. At a cold start, removing a dead member that seems to hold nothing now takes `--force`.

**Left.** A removal that some members have voted for, just as its proposer dies, is finished by the next vote, however late. It may have been chosen, so Paxos allows nothing else.
