# A source's numeric event time expires early

**Found by** an independent tester (a model) of sources.

**How it showed.** In a table of Tokyo, a record with this second in milliseconds counted as 9 hours old, and was rejected.

**Cause.** The number became a text with no offset, which is taken for the table's own time.

**Fix.** Under `json` and `upsert` it gets the offset of UTC, and is converted like such a text. West of UTC, a key or a revision stays as it was: it does not expire early, and a converted one would miss the stored key or lose to older revisions.

**Test.** `ConnectValuesTest.aNumericEventTimeIsAnInstant`.

**Cost.** East of UTC, a numeric event time that is part of the key is now rejected, as a text with an offset is.
