# Sources and loads dropped digits and offsets, above all in arrays

**Found by** two independent testers (models), of sources and of reports.

**How it showed.** `12:00:00+02` was `12:00:00` in a `TIME`, and a seventh decimal moved a `TIMESTAMP(6)` into the next year. `{1.005}` was rounded, and `{1.234}` ignored `DECIMAL ','`. `timestamp_column` put milliseconds into a `TIMESTAMP(0)`.
By reading, we also found that `COPY` read a `timestamptz[]` in UTC whatever the session's zone, and that unsetting `partial` meant `replace`.

**Cause.** The checks went by the column's kind, which for an array says nothing. The check of times compared two values that were both rounded already.

**Fix.** `ExactValues.reviewed` shows each element to the code that judges a lone value. That code reads the text's own digits, and has the parser find a `TIME`'s zone, where a pattern missed names and `pm +02`.
An earlier try left nanoseconds alone, since many producers write them. A source now refuses them, unless it is from before this change, since all its records would have become rejects.
We first refused them over HTTP too. Then our own tests failed for sending Java's `Instant.now()`, as most programs would. A client hears its answer, so HTTP warns.

A record's timestamp is cut to its column's precision. Rounding would let a row beat a later record once the column is widened.

**Test.** `RecordValuesTest`, `JsonLinesTest` and `OutsideValuesTest`.

**Cost.** A new source of nanoseconds needs `extra_decimals`. Arrays, and values in unusual forms, are parsed more than once. That was not measured.

## What is left

An older source still rounds: `older_source_changes_values`. A column cannot hold the digits, and to stop or to reject would break a working pipeline at the upgrade.
It is no longer silent. It logs its first rounding before it saves the row, and shows as stalled until it has `extra_decimals`. `RecordValuesTest` and that script test this.
