# Writes are refused for a disk that has room again

**Found by** `RestartTest.aDiskThatIsNearlyFullRefusesWritesAndStillServesReads`, which failed once in a full run on a busy machine.

**How it showed.** A node was restarted with room on its disk. All nodes were ready, and a write still got `53100`.

**Cause.** By reading, since the failure left no trace and was not seen again. A node with no shard reports its disk to an owner, which keeps that for 2 s. If the node got a shard meanwhile, its reports stopped, and the last one still counted, even one from its earlier process.

**Fix.** A report is dropped once its node owns a shard, and so speaks for itself.

**Test.** That test is unchanged. No test forces the order of events.
