# A grant elsewhere made a transaction's own view "dropped"

**Found by** an independent tester (a model) who checked a record of requests.

**How it showed.** A transaction replaced a view, and its next view over that one got `42P01`.

**Cause.** A change of rights has all deferred steps bound again, under new numbers. The running statement still had the old ones.

**Fix.** Such a statement is bound again too, and a view over a draft is never created at once.

**Test.** `SerialDefinitionsTest.aViewIsBoundAgainIfTheDraftThatItReadsWas`.

**Cost.** None.
