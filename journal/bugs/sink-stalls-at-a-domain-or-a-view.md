# A sink stalled at a domain, or an updatable view

Found by an independent tester (a model) of the clients and connectors. Both were regressions.

**How it showed.** A text for a domain over `timestamptz` counted as rounded, and each refill of a view failed.

**Cause.** A domain's values were compared by their spelling, and a refill found rows by `ctid`.

**Fix.** A domain is judged by its base type, and a view's rows are found by the text of their keys. To delete and insert them all could cascade into other tables.

**Test.** `SinksBeyondKafkaTest.anUpdatableViewWithADomainIsRefilledByTheDifference`.

**Cost.** A view's refill compares twice.
