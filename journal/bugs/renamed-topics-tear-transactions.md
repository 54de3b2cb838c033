# A connector's renamed topics tore its transactions

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** With a `RegexRouter`, 200 transfers between two tables gave 31 versions with a false total.

**Cause.** A source's family was named by its topic without the last two words, so each renamed topic was a family of its own.

**Fix.** A source whose topic lacks the connector's prefix logs that as the option `TOPIC_PREFIX`. It learns it from the connector's settings when it is created.
An older source, or one that does not ask its connector, learns it from its first transaction's event, before it saves that.

Another independent tester (a model) showed that this first transaction was torn, since the other sources did not know that they had to wait. Now a source whose own topic is renamed expects the topics of the same form on its brokers to be its connector's (`RenamedTopics`).
If a transaction's end names the table of such a source that has had no event, it waits until that has joined.

| other option | verdict |
|---|---|
| Wait for each source that has had no event, if its table has that name | Not built. An empty topic of another connector would stall this one for good |
| Hold each transaction for some seconds while any such source exists | Not built. One empty topic would delay all results, and a busy cluster could still tear |

**Test.** `SourceFamilyTest.renamedTopicsOfOneConnectorWaitForEachOther` and `soDoThoseThatKnowNoTableEvenBeforeTheirFirstEvents`.

**Cost.** One more stored option, and one node reads all such topics. A topic of the same form whose source never gets a database's event stalls the others at a transaction on a table of its name, until its `database_table` names another.

## What is left

`unlike_topic_tears_its_first_transaction`: nothing hints at an empty topic whose name has another form than the others', or whose source spells `brokers` otherwise. The same goes for one of another schema, if its name lacks that.

## Closed

From format 9 on, a source on an empty topic must be told its connector and table, and nothing is guessed. See [Debezium: refuse what cannot be right](../debezium-refusals.md).
