# After a widening, an Avro sink writes a decimal that its schema does not allow

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** `NUMERIC(6, 2)` became `NUMERIC(12, 2)`, and 1234567.89 was written under the old schema's precision.

**Cause.** The sink did not notice the new type.

**Fix.** None of its own. The script passed once sinks [compared their columns](sink-rounds-after-a-replace.md) before each delivery.

**Test.** The tester's script, in `testing/known-issues/fixed/`.

**Cost.** None.
