# Schema references stalled a source for good

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A schema referred to a softly deleted version, or to two versions of one type.

**Cause.** The registry was not asked for deleted versions, and references were told apart by their paths.

**Fix.** It is asked with `deleted=true`, and only the first reference to a name counts.

**Test.** `AvroTest.onlyTheFirstReferenceToANameCounts`. The stand-in registry treats every version as deleted.

**Cost.** None.
