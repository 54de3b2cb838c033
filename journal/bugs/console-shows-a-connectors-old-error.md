# The console shows a connector's old error as current

**Found by** an independent tester (a model) of the console.

**How it showed.** The error stayed after a recovery and after a drop, and "stalled" looked like "running".

**Cause.** The card was only ever replaced by another pick, and ignored the state.

**Fix.** A stall has a badge. The card says when its error is past, and is cleared with its connector.

**Test.** A case in `console-cases.js`, in Chromium, seen to fail.

**Cost.** None.
