# A Kafka sink could not be paused while its brokers were down

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** The statement got `08006`.

**Cause.** Each `ALTER` tried the brokers.

**Fix.** One that only pauses does not.

**Test.** `SinkOptionsTest`.

**Cost.** None.
