# An unused disk is never found slow

**Found by** the simulator, with seed 300000729 of `--banking --guests`.

**How it showed.** A guest with no replica got a slow disk, and was never voted out. That broke `ONE_FAILURE_IS_RIDDEN_OUT`.

**Cause.** A node times only the syncs of its log, and this one had none. The first guess was that the check asks too much. But such a node is the next to get a replica, so its disk would slow writes just after another node's failure.

**Fix.** A guest that keeps no log writes and syncs one byte each second, unless its disk is nearly full. The check is unchanged.

**Test.** `GuestsTest` scripts the seed's situation.

**Cost.** That sync.
