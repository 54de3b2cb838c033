# Domains and arrays pass Debezium's check of types

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** A domain over `bit(4)` saved `Cg==` for `1010`, and a `timetz[]` moved to UTC, with no reject or stall. A table with a domain for its key was never compared.

**Cause.** The check and the comparison went by the name of the column's own type.

**Fix.** The catalog's query follows domains and arrays down to the type beneath, and an array is judged by its elements. An array of texts may still go to a `JSONB`.
The check of a timestamp's unit goes by the type beneath too, which `DebeziumTypesTest` tests.

**Test.** `UpstreamChecksTest.aColumnThatWouldGetAnotherValueIsRefused` and `soDoesOneInATableWhoseKeyIsADomain`.

**Cost.** More pairs of types are refused.
