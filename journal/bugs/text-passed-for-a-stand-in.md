# A sent text passed for a stand-in of Avro

Found by an independent tester (a model) of the fixes to SQL and to values.

**How it showed.** A posted `"\u0000the document null\u0000"` was saved as NULL. 5074c773 refused it.

**Cause.** Avro is translated to JSON with fixed strings for what JSON cannot say, and every reader of JSON honoured them.

**Fix.** The strings end with a random value of the process. A flag for rows from Avro was considered, but a string within Avro would still have passed.

**Test.** `RecordValuesTest.noSentTextPassesForAStandInOfAvro`.

**Cost.** None.
