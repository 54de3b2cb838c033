# A write that was being refused is saved in part

**Found by** the simulator, in `SimulationTest.takeoversKeepThePromises` at `5984e3733`: seed 100000008 with `--banking --guests --faults=stall_leaders,stall_leaders,lose_quorum`.

**How it showed.** The bank totalled -852. A transfer's debit was committed and acknowledged, without its credit.

**Cause.** A write that fails its trial logs a refusal on each of its shards. If it must be sent again before any of them has answered, it gets a new trial. The gateway took "none has answered" to mean that all unsettled shards were still open.
But sending it again drops the shards that have answered from the unsettled ones. So when it was sent again a second time, it seemed to have had no answer. It went on trial without the rows of the shard that had refused it, passed, and saved the rest.

Takeovers, the first suspect, were not at fault: the runners applied the same winners. The stalls only made the gateway send its writes again many times. The rule dates from `d69011c1e`, so the release `5a00cb2b` has it too.

**Fix.** `PendingWrite` remembers that a shard has answered its refusal, and has no new trial after that.

**Test.** `RetrialTest.aLoggedRejectionStandsThoughTheRestIsSentAgainTwice`. The seed also passes at `5984e3733` with this fix alone.

**A new trial while it is saved** can also have fewer shards, and is safe. It leaves out only shards on which a search has logged that it changed no row. A write that must be whole gets there only as the repeat of a saved one, and a commit's writes are no searches. `SearchRetrialTest` scripts such trials.
