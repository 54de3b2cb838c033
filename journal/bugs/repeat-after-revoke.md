# The repeat of a saved write gets `42501` after a `REVOKE`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A named `INSERT` was saved, and its user lost the privilege. The repeat got `42501`, which reads as if nothing were saved. The rows stay right.

**Cause.** Privileges are checked before the name is looked at.

**Fix.** `FailedRepeat` looks the name up for every error that would make a client give the request up, in SQL, `COPY` and HTTP. Earlier fixes had listed the errors that a change of the catalog could cause, and each list missed some.
The answer is `40003`, since a first answer could hold rows, and sending the write on could save it after the revoke. A write that has only lost the grant on its source gets its first count. The Java client already knew of its own unanswered tries.

The same went for these repeats, which all get `40003` now:

| the repeat | got |
|---|---|
| runs in a read-only session, or into its time-out | `25006`, `57014` |
| is refused for a full disk, after its name has shown that it is a repeat | `53100` |
| is of a lone write whose table has been dropped, or created again | `42P01`, `22023`, or an error of its data. A registration now has its table's number, by which this is told from another request |
| has a parameter that does not fit the type that is now inferred | `22P02` |
| has data that an earlier release took, and this one refuses. An independent tester (a model) found this after the other fixes | `22P04` |
| has two equal rows, which an earlier release saved as one | It would have got `23505` |

**Tests.** `FailedRepeatsTest`. The last case has none.

**Cost.** A logged claim for each such error under a name, also for a user who may write nothing. Another request under a name whose table is gone gets `40003`, and no longer `22023`.

**What is left.** An overloaded or absent cluster cannot look a name up, so class `53` and `57P03` can still come first. They ask for another try.
