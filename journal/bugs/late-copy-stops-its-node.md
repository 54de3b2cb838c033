# A copy that opened slowly stopped its node

**Promise.** G19: no node stops because of what happened to another.

**How it showed.** Seven starved nodes were moving and splitting shards. Two of them exited with 70, a minute apart, with "epoch 407 is needed, but 419 was safe". No answer was wrong.

**Cause.** A copy of a shard opens at a completed checkpoint, and then connects to the exchanges. If the next checkpoint was completed in between, its worker had been told to forget what it sent up to that one.
Connecting asked for all that it had sent since its own cut, as an owner does in a new term, and so broke an invariant.

Format 8's copies connected at the newest checkpoint, and left out the rows before it. Spares must send whole epochs, so all copies had begun to connect at their own cut. No release has the bug.

**Still open.** A copy has sent nothing when it connects, so it need resend nothing. That fix and its test are in the history, as "Let a copy connect though a later checkpoint is safe".
