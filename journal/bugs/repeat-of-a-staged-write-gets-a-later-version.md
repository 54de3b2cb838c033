# The repeat of a staged write got a later version

Found by the simulator, in a long run and then in CI.

**How it showed.** A named, staged write was answered with version 226 across a partition, and its repeat with 227. Seed 100040054 had shown 33 and then 35.

**Cause.** The first version that is given for a stage is logged, for the repeats. If that record got no answer, the client was given the version all the same, and a repeat logged another.

**Fix.** Such a write gets `40003`, and says that it is saved.

**Test.** `SimulationTest.stagedWritesAreWholeAndCountOnce`. Its seed 73 failed once the steps of a move were made smaller, and passes with this fix alone. Seed 100040054 passes too, but was not run between those two changes.

**Cost and what else was tried.** A `40003` in place of an answer, if a fault meets the very end of a large write.
