# A Java subscriber that had waited long for its first version did not fail over

**Found by** an independent tester (a model) of the clients.

**How it showed.** It subscribed while a large write moved, and waited for longer than its deadline. When its connection was cut, it ended with `08006` and tried no other node.

**Cause.** The deadline ran from the first attempt, and only a version renewed it.

**Fix.** An attempt does not count towards the deadline if its node said during it that it was ready. Renewing the deadline instead would never end a subscriber whose nodes answer one heartbeat and then fail.

**Test.** `ClientFaultsTest.aSubscriberSpendsNoneOfItsDeadlineWhileAReadyNodeHoldsIt`, seen to fail.

**Cost.** Ready nodes that keep refusing end a subscriber later than its deadline.
