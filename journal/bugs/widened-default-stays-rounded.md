# A widened column's default stayed rounded

Found by an independent tester (a model) of reporting queries.

**How it showed.** After `ALTER ... TYPE TIMESTAMP(3)`, the default `'2027-01-31 23:59:59.999'` of a `TIMESTAMP(0)` still gave the next day.

**Cause.** A constant default was stored after rounding.

**Fix.** `Casts.assignDefault` stores the whole constant with the call that rounds it, if rounding changes it. No older folder holds such a default, so replays are as they were.

**Test.** `SavedValuesTest.aConstantDefaultIsRoundedAsItsColumnNowIs`, which was seen to fail.

**Cost.** A default that an earlier release has rounded stays so until it is set again.
