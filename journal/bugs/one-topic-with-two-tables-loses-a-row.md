# A topic with two tables' events lost a row

**Found by** a probe (by a model) while the known losses were sorted.

**How it showed.** One topic had the events of the tables `a` and `b`. Key 1 was inserted into both, and deleted from `a`. The source deleted the row of `b`, and showed as running.

**Cause.** A source never looked at which table an event names.

**Fix.** It logs the origin of its first event, and stalls at any other. See [Debezium: refuse what cannot be right](../debezium-refusals.md).

**Test.** `DebeziumRefusalsTest.anEventOfAnotherTableStallsTheSource` and `aSourceOverTwoTablesEventsIsRefused`.
