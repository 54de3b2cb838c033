# A source stores another value than its record has

**Found by** an independent tester (a model).

**How it showed.** With no reject, `merchantId` and `Ammount` left their columns NULL, epoch seconds became days of 1970, `12:00+02:00` became 12:00 UTC, and 1.2345 became 1.23.

**Cause.** A field with no column was dropped, and a value was read as SQL reads a quoted text. That suits a statement, whose author knows the table. A producer does not.

**Fix.** `FieldNames` matches names across case and separators. `UnknownFields` rejects a record that has an unknown field and lacks a column that it may be for. `TimeUnits` rejects a count that is a recent time in another unit.
A time with an offset is converted, and a number that would be rounded is rejected. Posted JSON shared the last two faults, and refuses both, since its client can answer. `COPY` and CSV stay as in PostgreSQL.

**Tests.** `FieldValuesTest` and `JsonLinesTest`.

**What else was weighed.**

| option | why not |
|---|---|
| Reject every unknown field, as HTTP does | Most topics have fields that a table does not want |
| Reject any record with an unknown field and a missing column | `ADD COLUMN`, or a column with a default, would make all records of such a topic bad. Those columns need a similar name |
| Only similar names | It misses a renamed field, such as `total` for `amount` |
| Guess the unit of a time | January 1970 is also a date of birth |
| Round only the noise of a float | 123456789012345.678 differs from its rounding by less than a float's noise. `extra_decimals = 'round'` is off for that reason |
