# A number was read as a time of day

**Found by** an independent tester (a model) of the connectors.

**How it showed.** An Avro `int` with no logical type, 123456, went into a `TIME` as 12:34:56, with no reject.

**Cause.** A number is read as the column's text, and SQL takes six digits as hours, minutes and seconds. JSON sources and `POST` did the same.

**Fix.** `JsonRow` refuses a number for a `TIME` with `22007`, unless its sender's spelling gives it a unit, as Debezium's does.

**Test.** `aNumberIsNoTimeOfDay` in `RecordValuesTest` and `JsonLinesTest`.

**Cost.** A producer that meant hours, minutes and seconds must send a string.
