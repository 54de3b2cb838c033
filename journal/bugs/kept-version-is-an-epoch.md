# A forced removal names an epoch, or fails though it has worked

**Found by** an independent tester (a model).

**How it showed.** After `remove-node --force`, the log's "every input up to version N is kept" had a few digits, where the cluster's versions had 16. So nobody could tell which writes to send again.
Once, the command also reported a failure, and the member was gone.

**Cause.** Membership wrote that line, and knows only epochs. Versions differ from them after the first cold start.
The command repeats its request until a roster shows the outcome, and ended at the first refusal or silence. Both can come of its own success: the member may count as up again during the vote, and giving one up can stop the others.
The tester's one failure left no log, so that it took one of these ways is inferred.

**Fix.** The engine writes the line, as it skips the versions. Once a request is out, only the roster ends the command, or its time limit, by which the request has lapsed.

**Tests.** `CopiedFoldersTest.aForcedRemovalNamesTheLastKeptVersionAsClientsKnowIt`, and `DepartureTest.aRefusalOrASilenceAfterTheFirstPleaIsNoFailureIfTheMemberLeaves`. Both fail without the fix.

**Left.** A vote that is cut off is finished by the next, however late, since it may have been chosen. The command's failure now says so.
