# A source dropped offsets and digits of times

**Found by** an independent tester (a model) of sources under migrations.

**How it showed.** `12:00:00+02` was `12:00:00` in a `TIME`, and a seventh decimal moved a `TIMESTAMP(6)` into the next year.

**Cause.** `ExactValues` knew only the offsets of a `TIMESTAMP`, and compared two values that were both rounded already.

**Fix.** In part. Such a `TIME` is a bad record. We tried to judge the text's own digits wherever a column has a precision, but a `TIMESTAMP(6)` does not count as one. To judge all timestamps so would reject every producer that writes nanoseconds.
The elements of an array's literal are still rounded too, and `timestamp_column` still ignores a precision.

**Test.** `FieldValuesTest.aTimeOfDayDoesNotLoseItsOffset`.

**Cost.** None.
