# A batch on a node that was out gets `08006`

**Found by** an independent tester (a model) who checked the promises.

**How it showed.** Two upserts of one key, on a connection from before a pause, got "the client has gone", which clients take for bad input.

**Cause.** Any failed write ended an outdated connection's input, here the batch's own `21000`. The session then tried it in halves, and took the ended input for a client that had left.

**Fix.** Bad input no longer ends the connection. A write whose connection ends while it reads gets `57P03`.

**Tests.** `PausedNodeTest.writesThatWaitedInItsSocketsAreRefused`.

**Cost.** None.
