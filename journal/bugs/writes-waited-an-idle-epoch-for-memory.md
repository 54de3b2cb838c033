# Writes waited an idle epoch for memory that was already free

**How it showed.** With shorter epochs, `MovePaceTest.otherWritesDoNotKeepItsStepsSmall` had a write refused as overloaded. A print of each barrier showed a gap of one second
before the refusal. The passing run had the same gap, at a moment when no write was refused for it.

**Cause.** Gateways learn from barriers that some node is short of memory for recent changes. A node asked for epochs only while it was short itself. When a checkpoint
freed much at once, it stopped asking, and the last barrier still said "short". The next came with the idle epoch, a second later, which is as long as a write may wait.

**Fix.** Every node wants the next epoch while the last barrier said so.

**Test.** That one, which fails without the fix.

**Also tried.** We first guessed that old versions were freed too late, and moved the read frontier in steps of 50 ms. The memory came back 200 ms sooner, and the write was still refused. That change was not kept.
