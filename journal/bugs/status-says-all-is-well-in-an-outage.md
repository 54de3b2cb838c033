# Tables, metrics and health checks say that all is well in an outage

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With three of five nodes dead, every shard was active and complete, and every member up. With a full disk, `/readyz` gave 200 while all writes failed. During a cold start no plain user could scrape a node.

**Cause.** The tables showed the last roster, however old. Readiness knew nothing of shortages. A login needs the catalog.

**Fix.** A node that hears from no majority shows no shard as active or complete, and only itself as up. An owner that is not ready shows no shard as active. `/readyz` and `dunlin_ready` follow shortages of disk and memory.
A node that cannot check a login answers `/metrics` with `dunlin_ready 0` alone.

**Tests.** `MonitoringTest`: `aNodeWithNoMajorityDoesNotSayThatAllIsWell` and `aRefusalSaysWhenToRetryAndIsCounted`. `HttpsTest.aNodeThatCannotCheckALoginStillTellsAScraperThatItIsNotReady`.

**Cost.** A load balancer that asks `/readyz` sends no reads either while a disk is full, nor the `DROP` that would mend it. At first the advice was `/healthz`, but a node that is cut off passes that. `/readyz?for=reads` now gives the earlier answer.
