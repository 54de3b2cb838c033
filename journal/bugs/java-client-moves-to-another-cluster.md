# A Java client wrote into another cluster

Found by an independent tester (a model) of the clients.

**How it showed.** Another cluster's node took a drained node's port. The client's payments were acknowledged, and landed in that cluster's `refunds`.

**Cause.** Nothing in the protocol named the cluster, and tables go by number.

**Fix.** A ping asks for the cluster's id and gives the one that the client knows. The client drops a node of another, and such a node takes no request after that ping, which is always sent first.

**Test.** `JavaClientTest.aClientLeavesANodeOfAnotherClusterAlone`.

**Cost and what else was tried.** Both fields are optional, so released clients still work. A new client needs new nodes. A check in the client alone would have been late: writes are sent before the first pong.
