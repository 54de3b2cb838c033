# A webhook's secret showed if the receiver echoed the request

**Found by** an independent tester (a model).

**How it showed.** A sink to a TCP echo server stalled with the request's first line, and so the token in its URL, in `dunlin.sinks`, the console and the log.

**Cause.** The JDK's exceptions quote a bad status line or header, and the sink showed their messages. It also searched those for the words by which the JDK refuses a 204 with a body, so a bad answer that had those words counted as a delivery.

**Fix.** `JsonEndpoint.withoutAnswer` shows a message only if it is the socket's, the TLS handshake's or a timeout's, and otherwise the exception's class. The schema registry and Kafka Connect use it too. The message for a 204 must be equal as a whole.
Taking the secrets out of a message was rejected: a receiver may cut, escape or encode them.

**Test.** `SinksBeyondKafkaTest.aWebhooksBadAnswerIsAFailureThatShowsNoneOfItsText`, seen to fail.

**Cost.** A receiver that speaks bad HTTP is harder to debug.
