# A placeholder took a value that the database had since changed

Found by an independent tester (a model) of the drivers and connectors, for rejects, and an independent tester (a model) of the connectors, for compaction.

**How it showed.** An update changed a large value and was rejected, or compacted away before it was read. The next update had a placeholder, and the row got the value from before both.

**Cause.** A placeholder was filled from the stored row, which has only what was saved.

**Fix.** `RejectedValues` looks among the rejects for the keys of a batch's placeholders, and rejects one whose column an earlier reject had a value for. `Compaction` remembers the end of the topic at each gap, and stalls at a placeholder before it.

**Test.** `DebeziumTest.aPlaceholderIsNotFilledInAfterARejectThatChangedItsValue` and `aPlaceholderAfterRecordsThatWereCompactedAwayStallsTheSource`.

**Cost and what else was tried.** A scan of the rejects for each 256 keys with placeholders, not measured, and a column in the table of progress. A key stays barred until its rejects are deleted, even if a later record has set the value. Rejecting placeholders after a gap would not do: the next one would find the same old value. At first any reject of a key barred a change of that key, which lost the row. A tester of the fix found that, and `WavesTest.aRejectBarsAChangeOfKeyOnlyIfItHadAValueThatIsNotSent` shows it.

Gaps count for nothing while a source reads what the topic had at its start, or where producers use transactions, whose ends leave gaps too. Kafka's consumer does not say which kind a gap is.

That repair was wrong when the create came in a later batch than its delete: no column was known to be left out, so the outdated row was copied. Another independent tester (a model) found it. The next repair counted each column that can be large, and its tester showed that any reject with a short text then lost the row. Until the create is known, a reject now counts if it has JSON or a text of over 20 bytes, the most that PostgreSQL never moves out of its row. `WavesTest.aChangeOfKeyWhoseCreateComesLaterTakesNoOutdatedLargeValue` has both.
So a late create can still be a reject where a prompt one is saved. Judging the create by the old key's rejects would be exact, but its header does not have that key's bytes. Holding the delete back until the create comes would keep the row for ever if none does.
