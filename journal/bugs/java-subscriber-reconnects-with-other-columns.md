# A Java subscriber that reconnects gets cut numbers, or cannot fail over

**Found by** an independent tester (a model) of the clients, as two bugs.

**How it showed.** While its connection was lost, an `INT` became a `BIGINT`. It went on, and gave 705032704 for 5000000000. One whose table had ever lost a column ended with `42P01` when its node died.

**Cause.** A reconnection carries no stamp. The node took that to mean the table's present columns, or refused it if any was dropped.

**Fix.** The catalog dates each table's last drop or change of kind. A reconnection from before that gets `42804`, and any other goes on. That protects released clients too. `JavaValues` now throws where it would cut.

**What was not done.** The report advised sending the stamp. But a stamp is forgotten after 32 migrations, so harmless renames would have ended fail-overs.

**Test.** `SubscriberMigrationsTest`, seen to fail with both symptoms.

**A gap.** A reconnection also ended at a change of an added column that the subscriber never had. After such a refusal the client now tries once more with its stamp, and the node judges only the columns that this names. The request has its version inverted, so an older node refuses just that call. `aJavaSubscriberOutlivesColumnsThatItNeverKnew` was seen to fail.

**Cost.** Released clients still end there, and so does one whose table has had over 32 migrations. `old_java_subscriber_ends_at_an_unknown_column` shows the first.
