# Sources over TLS stood still at large batches

**Found by** an independent tester (a model) of the clients and connectors. The fix that bounds the memory of Kafka's answers had caused it.

**How it showed.** Six sources read batches of 7.5 MB on heaps of 256 MB. A burst took 2 to 4 s in plain text. Over TLS the first took 65 s, and the second was not in after 90 s.

**Cause.** Kafka's client leaves a socket alone once it is refused memory, and later goes back only to those that still have none. With TLS it has buffered bytes, and so asks again meanwhile. A socket that got its memory then was never read, and kept the others waiting until its request timed out.

**Fix.** After a refusal, a consumer gets no large buffer until it has been told that memory is back, which is when it goes back to its sockets.

**Test.** `LargeAnswersTest.aSocketThatIsLeftAloneGetsNoRoomUntilTheClientReadsItAgain`, which failed without the fix. The older case now asks as the client does. The tester's script, with a real broker, passed in one run.

**Cost.** One more turn of the client's loop for an answer that has waited.
