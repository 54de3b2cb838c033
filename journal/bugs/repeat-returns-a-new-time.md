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

## What is left

If a lone write's first try takes the key and saves nothing, the retry stores its own time, but returns that of the first try: the known issue `retry_returns_an_unsaved_time`. This fix brought that.
All tries get the same answer. Before, that retry was right, and every repeat of every such write was wrong. Binding the whole retry again with the first try's time would mend it, and was not tried.

With no signature, only the time is noticed, and not another zone or setting: the known issue `repeat_of_a_long_returning_takes_the_new_zone`. That goes for a signature of over 4 KiB, one past a transaction's share, and a key from before format 8.
A refusal of all these would also hit the usual repeat, whose settings are the same. A logged hash of the constants would tell them apart from format 8 on, and was not tried.
By reading, a write that a retry has saved after a change of its `RETURNING`'s columns still returns each repeat's own time.

A second independent tester (a model) showed another face of the unsaved first try, `retry_computes_with_the_narrow_type`: after a widening, its `INT` expression overflows on the retry's `BIGINT` row. The write is saved, and gets `40003`. This fix brought that too.
That tester also saw a transaction's repeat take one statement's parameter for another's, in folders of format 8 from before this fix. No release has written those.
