# A connector's renamed topics tore its transactions

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** With a `RegexRouter`, 200 transfers between two tables gave 31 versions with a false total.

**Cause.** A source's family was named by its topic without the last two words, so each renamed topic was a family of its own.

**Fix.** A source whose topic lacks the connector's prefix logs that as the option `TOPIC_PREFIX`. It learns it from the connector's settings when it is created.
An older source, or one that does not ask its connector, learns it from its first transaction's event, before it saves that. This one transaction can still be torn, if the other source learns later.

**Test.** `SourceFamilyTest.renamedTopicsOfOneConnectorWaitForEachOther`.

**Cost.** One more stored option, and one node reads all such topics.
