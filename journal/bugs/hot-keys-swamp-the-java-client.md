# Hot keys made most of a Java client's rows fail

Found by an independent tester (a model) of the clients.

**How it showed.** At 5,000 rows a second, 35% of them of 20 keys, and 5 ms from its node, three rows in four failed at the deadline.

**Cause.** Each linger of 2 ms made a write, and a key takes one write for each round trip, so the queue grew without end.

**Fix.** While four writes are held back, a `TableWriter` goes on gathering, for up to a second.

**Test.** `ClientFaultsTest.rowsOfAHotKeyGatherWhileItsWritesQueue`.

**Cost and what else was tried.** Other rows of that writer then wait too, by about a round trip. Merging writes that wait would spare them that, but each has its own future and place in the order. `client.write` is left to its caller.
