# Debezium with no schemas stored 1975 as the year 7308

Found by an independent tester (a model) of the connectors.

**How it showed.** Under `timestamps = 'millis'`, a column in microseconds was read as milliseconds.

**Cause.** Any year from 1 to 9999 was believed.

**Fix.** Only 1800 to 2199 is, unless the column is named.

**Test.** `DebeziumTest.microsecondsOfTheSeventiesDoNotPassForMilliseconds`.

**Cost and what else was tried.** Dates such as 9999-12-31 need their column named. Microseconds from 31 October 1969 to 25 March 1970 still look like milliseconds, and nothing in the record can tell.
