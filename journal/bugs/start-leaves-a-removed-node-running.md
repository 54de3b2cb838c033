# `cluster start` returns while a removed node still runs

**Found by** CI, in which `FailoverTest.onlyANodeThatIsDownIsRemovedAndItStopsIfItIsStartedAgain` failed once.

**How it showed.** A `cluster start` just after a `remove-node` succeeded, and the removed node had a process. For about a second it held its port and its folder.

**Cause.** The start asks a ready node who the members are, and launches those that are not running. Just after a change of the roster none may be ready, or the one that is may be behind. Then it launches the removed node too. That learns of its removal, marks its folder, and waits a second before it ends. The start saw the mark, and stopped waiting for it.
The run's logs were not kept, so this is the path that gives the same failure, and not one that was seen in that run.

**Fix.** A start returns only when each process that it launched is a ready member or has ended. One that has left and does not end in 15 s is killed.

**Test.** `FailoverTest.aStartThatLaunchesARemovedNodeReturnsOnlyOnceThatHasEnded` takes away what the start could know beforehand. Without the fix it failed with CI's message. The test that failed in CI is unchanged.

**Cost.** Such a start takes a second longer.

**Not done.** Waiting for a ready node before the launch would never end when the missing nodes are the majority.
