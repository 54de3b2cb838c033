# A node that had once been out began a routing term when it was promoted

**Found by** a scripted test, in which a killed owner returns and then inherits its shard again.

**How it showed.** The heir logged that it "has stopped its shards", and every shard sent its rounds again. Any node that had restarted or been voted out since the routing term began did so, however long it had run as a spare since.

**Cause.** A node that has dropped its work may act again only under new terms for all that it holds. For an owner that includes the routing term. The check was made at every roster, and not only at the one that seated the node again.

**Fix.** It is made only while the node has no seat.

**Test.** `PromotionsTest.anOwnerThatHasReturnedGetsItsShardBack`.
