# A repeat returned a new time

**Found by** an independent tester (a model) of the operator's tools. A fixer (a model) who read the code found the case of parameters.

**How it showed.** `UPDATE ... RETURNING now(), ends > now()` gave `true`, and its repeat a later time and `false`. So it went with `current_date`, the session's zone, settings and `pg_backend_pid()`.

**Cause.** A repeat computes its `RETURNING` over the saved columns. Those values are constants of its own binding, and the digest leaves constants out, so the logged signature was not used.
Also, a transaction logged one signature for each text, though two statements with one text differ in their parameters and in `statement_timestamp()`.

**Fix.** A repeat always computes the logged expressions (`FirstReturning`). A transaction's answer has its own signature where that of its text does not hold.
With no signature, a repeat whose `RETURNING` reads the time gets `40003`.

| option | why not |
|---|---|
| Put the constants into the digest | `OtherBindings` would then give `40003` to each retry that saves a write with `RETURNING now()` after a fault, and to all its repeats |
| Let each try log its constants with the version that it has seen | A late first try may still be the one that saves, and each repeat would take one more sync than the last |

**Test.** `FailedRepeatsTest.itReturnsTheTimeAndTheSettingsOfItsFirstTry`, `eachStatementOfATransactionReturnsItsOwnValues` and `aReturningThatIsTooLongToLogGivesNoNewTime`. All failed before.

**Cost.** About 256 KiB more at most for a named transaction's answers. A repeat with no signature that reads `current_date` gets `40003` even on the same day.

## When the first try saved nothing

That fix brought three bugs, which two testers (models) showed.

- A lone write's first try took the key and saved nothing. The retry stored its own `now()`, and returned that of the first try.
- After a widening in between, the logged `INT` expression overflowed on the retry's `BIGINT` row. The write was saved, and got `40003`.
- With no room for the signature, only the time was noticed. A repeat in another zone returned other text.

**Cause.** Any try may be the one that saves, and the tries were different statements.

**Fix.** A lone write whose `RETURNING` computes anything logs all that its binder took from the session (`SessionValues`). A later try with other values is bound again with those, before it sends a row.
It computes its own `RETURNING`, unless a column has been retyped since the write was saved: then the logged expressions hold.
A signature that has no room leaves a hash of its expressions. With neither a signature nor an equal hash, a repeat that computes anything gets `40003`.

| option | why not |
|---|---|
| Log the time, and only a hash of the settings | A retry in another zone could still save rows that disagree with the logged answer, or would have to be refused |
| Bind every retry with the first try's values | A write that returns only stored columns is right as it is, and would store an old time for no gain |

**Tests.** `FailedRepeatsTest.aRetryReturnsWhatItHasSaved` and `aReturningThatIsTooLongToLogGivesNoNewValue`.

**Cost.** Such a write's key holds a zone's name and each value that it read. A retry in a new session is bound twice, and registers twice. A key of format 8 has no values, so its retries go by the signature as before.
