# A webhook's test raced a request that was on its way

**Found by** a fixer (a model) who read this round's tests for races.

**How it showed.** With a webhook that took 3 s to answer, `SinkMigrationsTest.aWebhookThatIsBehindTwoReusesOfANameStalls` found the sink running.

**Cause.** The test let the webhook accept requests right after its last `ALTER TABLE`. A request from before those could then be accepted, so the sink was rightly no longer behind.

**Fix.** The webhook refuses until the sink has stalled at the gap. A sink that went on posting would show its `503` instead, and fail the test. With the same slow webhook, it passed.
