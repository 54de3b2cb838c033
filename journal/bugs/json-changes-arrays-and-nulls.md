# JSON changed arrays, bytes and the document null

**Found by** independent testers (models) of the clients and of Avro.

**How it showed.** `ARRAY[1, 2]` left as a string. A posted `[1,2]` became five bytes of a `BYTEA`. Sources rejected JSON arrays of decimals, times and bytes. Avro's document `null` was saved as NULL, and the console merged the rows of NULL and `null`, and of `123` and `"123"`.

**Cause.** Arrays fell to the default case on the way out, and had a reader of their own on the way in. JSON has one `null` for two values.

**Fix.** Elements go through the code for lone values, both ways. Only JSON and text take any other array or object. A sink's key keeps its arrays as text, since other bytes would be another key.

The document `null` gets a mark beside it, as it had in sinks' keys, and sources read that mark. No spelling of the value itself would do, since every JSON value is a document. The console shows documents as JSON.
A JSON array for a `TEXT` parameter is still an array's text, because the list of `= ANY($1)` has that type.

**Test.** `OutsideValuesTest`, `RecordValuesTest`, `AvroToJsonTest`, and a case of `ConsoleTest` in Chromium.

**Cost.** Readers that parsed an array's text out of JSON must change.
