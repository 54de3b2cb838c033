# The repeat of a named definition was told a later version

**Found by** an independent tester (a model) of the core.

**How it showed.** After the first try's answer was lost, `SHOW last_version` gave the version of the repeat.

**Cause.** `TicketOutcomes.tellAgain` passed on the epoch in which it was asked.

**Fix.** It gives the remembered one. The gateway then waits for the shards at a version that they still keep.

**Test.** `NamedDefinitionsTest.aRepeatIsToldTheVersionOfTheLostTry`.

**Cost.** None.
