# A repeat returned another value after a function was replaced

**Found by** an independent tester (a model) of the core.

**How it showed.** `RETURNING fee(cents)` gave 20, and its repeat 30.

**Cause.** A repeat computes its answer from the remembered rows. Its first try had logged only which columns that reads.

**Fix.** It also logs a hash of the functions that it calls. A repeat with others gets `40003`, and is told that it is saved.

**Test.** `OvertakenStatementsTest.aRepeatGetsNoAnswerFromAReplacedFunction`.

**Cost.** None. Such a repeat still lacks its first answer, which is a known issue.

**What an independent tester (a model) of this fix found.** The hash covered the functions of the whole statement, and so refused good repeats. It now covers those of `RETURNING`.
