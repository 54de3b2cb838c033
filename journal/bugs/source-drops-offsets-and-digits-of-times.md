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

## Older sources

A source of format 7 or earlier has no `extra_decimals`, and one of format 5 or earlier no `partial`. In format 8 such a source went on rounding, and showed as stalled. One with no `partial` wiped the values that a record left out.
Now it reads as a new source does, but stalls at its first bad record until both options are set (`RejectedCorrections`). So it changes no value and rejects no record that it used to save, and one whose records all fit never stops.
To stall every such source at the upgrade would have been less code, but would stop pipelines that have nothing to choose. `RecordValuesTest` and `WavesTest` test this.

### The attempt to close it

Before that, a fixer (a model) gave older sources the rules of new ones: nanoseconds are a bad record, and a [type that Debezium misreads](debezium-misreads-bits-and-documents.md) stops the source.
No value was changed then. But two pipelines that follow the manual of `5074c773` broke at the upgrade, on node processes, in one run each:

| pipeline | after the upgrade |
|---|---|
| JSON times with nine decimals, into a `TIMESTAMP` | All 100 new records were rejects. The 100 before it had been saved |
| A `real` into a `DOUBLE PRECISION` | A new row with the exact value 2.5 did not arrive, which is [an earlier bug](upgrade-stops-a-source-with-a-widened-real.md) again |

So it was undone. A step in the upgrade could set `extra_decimals = 'round'` first, but whoever took it would have today's values, and whoever missed it would lack whole rows for the sake of under a microsecond.

| option, argued and not built | |
|---|---|
| Save the digits | A time has 64 bits of microseconds, as in PostgreSQL. So such a record is either changed or not saved |
| Refuse only a rounding that carries into the next second or day | It would leave all other values rounded, and refuse a working pipeline's records at random |
| Decode the bits from the upgrade on | One column would hold both forms, a delete would miss an old row that has bits in its key, and a reader that decodes base64 would break |
