# Debezium saves other values if a column has another type here

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** The bits `10100000` were `oA==`, a text was a JSON string in `JSONB`, the `real` 123456792 was 123456790 in a `DOUBLE PRECISION`, and a `timetz` moved to UTC. The source ran, with no reject.

**Cause.** The checks compared no types.

**Fix.** `DebeziumTypes` refuses those pairs, a point outside JSON, and, with no schemas, a date or time in a column of another kind. Converting was weighed, but the event has lost a `timetz`'s offset, and with no schema does not tell bits from text.
The subscription's list of fitting types was not used, since it would refuse pairs that the manual allows, such as an array in `JSONB`. Domains and arrays came [later](debezium-misreads-domains-and-arrays.md).

**Test.** `UpstreamChecksTest.aColumnThatWouldGetAnotherValueIsRefused`.

**Cost.** A checked source with such a column stops until that is left out or accepted.

**Older sources.** In format 8, one from an earlier release [showed as stalled, and read on](upgrade-stops-a-source-with-a-widened-real.md). It now stops like a new one.
