# The upgrade stops a Debezium source whose types do not fit

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** A source of 5074c773 that read a `real` into a `DOUBLE PRECISION` read nothing after the upgrade. The only way on also ended the other checks of columns.

**Cause.** The new check of types was a fault for all sources.

**Fix.** For a source with no `JOINED_MILLIS`, which only earlier releases made, it is a warning: the source shows as stalled and reads on. Widening the digits as a `real` was weighed, but would give new rows other values than old ones, and helps no other pair of types.

**Test.** `DebeziumTypesTest`.

**Cost.** Such a source keeps saving the values that it did. It counts as new once it is given new offsets.
