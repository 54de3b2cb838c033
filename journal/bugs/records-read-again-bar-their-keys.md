# Records that were read again barred their keys

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** With Debezium's placeholders and two large columns, an `ADD COLUMN` or the kill of one node left 11 of 14 rows old or missing, with about 150 rejects. `89464723` was right: the bar on outdated values caused this.

**Cause.** A record that is read again may find its row deleted since, and is then listed as a reject. `RejectedValues` took that for a value which had never been saved, and rejected each later placeholder of the key. Those rejects barred more.

**Fix.** A reject that found no row bars nothing, since it leaves no outdated value. The key's next row comes from a record that has every value.

**Test.** `WavesTest.aRecordThatFindsNoRowBarsNoLaterRowOfItsKey`, which failed without the fix.

**Cost and what else was tried.** Nothing at run time. Asking the shard whether it has passed the record would also avoid the needless rejects, but not those of a resend by Connect, which has new offsets. Saving the progress after each wave would make a wave of each change of a busy key. The reject is known by its text, so that those of earlier releases count in the same way.
