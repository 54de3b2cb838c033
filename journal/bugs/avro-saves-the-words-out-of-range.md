# An Avro time was saved with an error's words

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** The largest timestamp became `9223372036854775807 (out of range)` in `TEXT` and `JSONB`.

**Cause.** [An earlier fix](good-avro-values-are-misread.md) wrote that text so that only a column of times would fail.

**Fix.** It is now a stand-in that no column takes, alone or within a document.

**Test.** `AvroToJsonTest.noColumnTakesATimeThatIsOutOfRange`.

**Cost.** None.
