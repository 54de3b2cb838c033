# A large version stalls a webhook that limits its requests' size

Found by an independent tester (a model) of the manual's admitted limits. **It is open for a single version.**

**How it showed.** An `UPDATE` of 15,000 rows made a request of 1.4 MB, which got 413 at every try.

**Cause.** Each request has whole versions. That is promised, and a receiver's one saved number rests on it.

**Options.** None was built. Each would give a wrong result to some receiver that follows the manual, where the stall loses nothing.

| option | what goes wrong |
|---|---|
| Send parts, with the new `version` only in the last | After a failure the earlier parts count twice. A receiver that skips a request whose `version` is old loses them |
| Send parts, each with the new `version` | All but the first are skipped |
| Give each part a version of its own | The receiver shows half a transaction, under versions that are not the cluster's |
| Compress the body | It only moves the limit, and a receiver may accept a body that it cannot read |

Parts need a receiver that asks for them and collects them, which would be a new protocol.

**What was fixed.** A fixer (a model) found by reading that a backlog of small versions stalled the sink too, if the limit was below a usual request. After a 413, a request now ends at a quarter of that size, down to one version.
And `accept_gap` did not get a sink past a large version. It now sends a snapshot in its place.

**Test.** `SinkMigrationsTest.aWebhookThatRefusesALargeRequestGetsFewerVersionsInEach`. `large_version_stalls_a_webhook_for_good`, among the known issues, shows the rest.
