# A minority acknowledges the repeat of a commit

**Found by** the fixer (a model) of the write path, while checking another model's suspicion about [roll calls](minority-acknowledges.md).

**The suspicion was wrong.** It was that a gateway with no shard passes the check on a grid of several hops: it has no open epoch, so the barrier that it waits for would have come already.
But only an owner has a `Run`, which any change of owners ends, and with none the gateway neither sends a write nor asks for the check. `FencingTest.aGatewayWithNoShardAcknowledgesNothingOnAGridOfSeveralHops` holds that, and passed before any change.

**How it showed.** Three of seven nodes were cut off, with the home shard of a committed transaction's name. They gave its repeat the receipt, from which a session answers `COMMIT`. Nothing was lost.

**Cause.** Only writes and commits waited for a majority. A claim takes only its home shard.

**Fix.** A commit's receipt waits as they do. So does a recall, which has no test: it asks every shard, and no roster of the simulator had all their replicas in a minority. Three founders that four nodes have just joined do not either: replicas have moved by the time that they serve again.

**Test.** `FencingTest.aMinorityAcknowledgesNoRepeatOfACommit`, which failed before.

**Cost.** With six members or more, such a repeat waits for one roll call.
