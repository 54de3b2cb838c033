# A node skipped a logged write that it could not read

**Found by** a review (by a model) of the design for upgrades. No run has shown it.

**Cause.** A shard took a piece that failed to decode for a malformed message, which nobody could have acknowledged. That holds only while one release both writes and replays the log. A later release with a mistake in an old codec would have dropped saved writes in silence.

**Fix.** The node stops. So that no statement can bring that about, the one encoder whose reader was stricter, that of expressions, now refuses what it could not read back.

**Chosen against.** Decoding each piece before it is logged. That would decode every row twice, once on the event loop, and would not help against another release.

**Test.** `RecoveryTest.aLoggedWriteThatCannotBeReadIsNotSkipped`, and `ExprCodecTest`.
