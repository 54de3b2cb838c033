# A sink changed a row that only compared equal

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** The target's column was `citext`, and the relation had `Bob@x` and `bob@x`. The delete of one took both, or with no key the wrong one. `5074c773` has it too.

**Cause.** The sink found rows by the target's `=`, and checked only that a statement had met some row.

**Fix.** A text must also be the same byte for byte, once it has the column's type. An update or delete that meets several rows starts a refill.
At first each value was cast by the type's name, which a tester (a model) showed to need `USAGE` of its schema. Now only a type with a modifier is named.

**Test.** `SinksBeyondKafkaTest.aChangeReachesNoRowThatOnlyComparesEqualThere`.

**Cost.** A further comparison for each text in a condition. Not measured.
