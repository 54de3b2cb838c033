# The console shows a `COMMENT` that was rolled back as done

**Found by** an independent tester (a model) of the console.

**How it showed.** `BEGIN; COMMENT ...; ROLLBACK` showed no warning.

**Cause.** The page's two lists of statements that change something lacked it.

**Fix.** Both have it.

**Test.** A case in `console-cases.js`, in Chromium, seen to fail.

**Cost.** None.
