# A webhook that answered 204 with a length got the same request for ever

Found by an independent tester (a model) of what Dunlin assumes of other systems.

**How it showed.** The sink said that it had no answer, and sent nothing later.

**Cause.** The JDK's client fails such an answer before it tells the status.

**Fix.** That failure counts as a 204. It is known only by its text, which the test pins.

**Test.** `SinksBeyondKafkaTest.aWebhookStallsWhileItsAnswerIsAwaitedAndAny204IsASuccess`.

**Cost.** None.
