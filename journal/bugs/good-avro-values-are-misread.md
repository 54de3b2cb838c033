# Good Avro values were rejected or changed

**Found by** an independent tester (a model) of the connectors.

**How it showed.** An unused field with the largest timestamp or Debezium's placeholder made its record bad. So did a time before the year 1, and the double 5 for a `BIGINT`. The float 123456792 became 123456790.

**Cause.** All became JSON before the columns were known.

**Fix.** A value that cannot be converted is written as text, and a whole float with all its digits. A JSON document `null` was [fixed later](json-changes-arrays-and-nulls.md).

**Test.** `AvroTest.everyTypeIsRead` and `aValueThatCannotBeConvertedHarmsOnlyItsOwnColumn`.

**Cost.** None.
