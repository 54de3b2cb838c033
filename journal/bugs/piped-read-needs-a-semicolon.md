# A piped read that began with `WITH`, a bracket or `COPY` needed a semicolon

**Found by** an independent tester (a model) of the fixes to clients.

**How it showed.** `dunlin sql` refused it as cut, where the last release ran it.

**Cause.** The fix for cut pipes knew reads only by six first words.

**Fix.** It also takes leading brackets, and a `WITH` or a `COPY ... TO STDOUT` that names no write.

**Test.** `SqlCommandTest.aPipeMustEndEachWriteAndEachLoadWithItsMark`. Only the tester's script was seen to fail.

**Cost.** None.
