# A birthday in early 1970 became a date in 2090

**Found by** an independent tester (a model) of the manual's caveats.

**How it showed.** Debezium sent no schemas, and `timestamps = 'millis'` was meant for another column.

**Cause.** The number was a believable time in both units.

**Fix.** The unit is compared with the column's precision in the database, and a wrong one is a fault. A source that cannot ask its connector and database still cannot tell.

**Test.** `DebeziumSettingsTest`.

**Cost.** None.
