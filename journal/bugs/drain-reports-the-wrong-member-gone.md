# `drain` and `remove-node` report an address as gone that is still a member

**Found by** reading the code, as a lead of an independent tester (a model). It was shown with scripted rosters, and not on real nodes.

**How it showed.** The first node that was asked had an old roster, in which the address was a member's that had since left. Once that node had caught up, the command said `has left the cluster` and exited with 0. The address's present member was untouched, and an operator would now turn it off.

**Cause.** The address is resolved once. That is right, since a new node at the address must not be taken out too, but the end was judged by the old id alone.

**Fix.** The command fails if the last roster has a member at the address, and names it.

**Wrong guess.** That the wrong member could be taken out. Ids are never used again, so a request for an old one does nothing.

**Test.** `DepartureTest`.

**Cost.** None.
