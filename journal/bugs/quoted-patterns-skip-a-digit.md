# `to_timestamp` skipped a digit after quoted text

Suspected by the model that compared random texts with PostgreSQL, and reproduced by another with a random comparison of patterns.

| text | pattern | gave | PostgreSQL |
|---|---|---|---|
| `2027  12` | `YYYY "T"MM` | February | December |
| `260` | `YY"0"` | 2260 | 2026 |
| `2027 600 500000` | `YYYY MS US` | 1.1 s past midnight | `22008` |

**Cause.** PostgreSQL counts the spaces that it skips beyond the pattern's, and lets each stand for one quoted character. Dunlin skipped both. It also took a character beyond ASCII for a separator, and did not end a field before a quoted digit.

**Fix.** `TimeReader` keeps that count, and judges fractions and a year that is given twice as PostgreSQL does. A replay of format 4 or 5 reads as that release did. `to_char` showed no difference.

**Test.** `ReportingAgainstPostgresTest.timesByRandomPatterns`, which was seen to fail, and `MeaningsTest`. With the fix, seeds 1 to 8 differ only in refusals: a sign, which of two mistakes is named, and years past the last timestamp.

**Cost.** A stored `CHECK` with such a pattern follows the new reading.
