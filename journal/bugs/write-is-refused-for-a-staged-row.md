# A write is refused for a row that a large write has deleted

**Found by** an independent tester (a model) of the core, by reading.

**How it showed.** A large `DELETE` is committed, and its rows still move. A lone `INSERT` of one of its keys gets `23505`, and under a name it keeps that refusal.

**Cause.** A trial judged its rows first, and looked for stages only if they passed.

**Fix.** A trial that fails also waits, if a stage has one of its keys.

**Test.** `StagedRowsTest.aTrialIsNotRefusedForARowThatTheStageIsAboutToDelete`.

**Cost.** A write that is at fault anyway hears so only after the large write has let go of its keys.
