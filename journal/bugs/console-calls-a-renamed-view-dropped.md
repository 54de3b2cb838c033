# The console says that a renamed view was dropped

**Found by** an independent tester (a model) of the console.

**How it showed.** Its page said so after `RENAME TO`.

**Cause.** The page knows a view by its name alone.

**Fix.** It says "dropped or renamed".

**Test.** A case in `console-cases.js`, in Chromium, seen to fail.

**Cost.** None.
