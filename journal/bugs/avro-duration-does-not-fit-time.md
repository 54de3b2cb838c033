# An Avro `duration` did not fit `TIME`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** The guide says that it fits. The record was rejected: `invalid input syntax for type time: "0 months 0 days 1500 milliseconds"`.

**Cause.** Only `INTERVAL` reads that text.

**Fix.** A source reads it as a time of day if it has no months or days. The text itself stays, since `TEXT` and JSON columns have stored it.
The guide's table for sinks also lacked `TIME` and `BYTEA`, and so called them strings. It has them now.

**Test.** `RecordValuesTest.avrosDurationIsATimeOfDayIfItHasNoDays`.

**Cost.** None is known.
