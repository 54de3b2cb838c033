# A definition that is repeated under its name runs again

**Found by** an independent tester (a model) of the clients.

**How it showed.** A `DROP TABLE` was sent again under its `Idempotency-Key`, and dropped a newer table. A repeated replace undid a later one.

**Cause.** Only writes of rows looked at the name.

**Fix.** `NamedDefinition` logs that a try has begun and how it ended, under names that follow from the user's. A repeat gets the logged answer, runs if the last try failed, and otherwise gets `40003`. A named transaction refuses the definitions that wait for its commit.

**Tests.** `RequestsTest.aNamedDefinitionIsMadeOnce`, and `NamedWritesTest.aDefinitionCountsOnceUnderItsKey`.

**Cost.** Three more syncs for a named definition. If its node died while it ran, every repeat got `40003`, which [a later fix](lost-definition-stays-unknown.md) has ended.

**Chosen against.** Remembering names in the catalog would answer that case too, but puts a day of names into every recap.
