# `COPY` with `HEADER` drops a row of data under `DATE_ORDER` or `DECIMAL`

**Found by** an independent tester (a model) of other systems' bug reports.

**How it showed.** A file with no header began `03.02.2027;Bakery;12`. `COPY` succeeded without that row.

**Cause.** The check for a row of data parsed its fields in SQL's notation.

**Fix.** It parses them in the statement's.

**Test.** `CopyTest.aBanksFileHasItsDaysFirstAndDecimalCommas`, seen to fail.

**Cost.** None.
