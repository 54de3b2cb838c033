# Names from format 4 lost another write, or counted a retry twice

Found by a model that tried, on real nodes, each limit that the docs and the journal admitted, and by an independent tester (a model) of the operator's tools.

**How it showed.** Twenty other rows under an old key got `200`, and one was saved. A debit was applied again when it was repeated by a user with no credentials, or in a transaction.

**Cause.** Format 4 registered no request for a name, and logged the write under the name as given. A repeat now has a name that is scoped by its user, or by its table.

**Fix.** On a cluster that came straight from format 4, `Format4Names` asks all shards before a name is registered or claimed. One that was used before the upgrade gets `72000`. The asking ends once the shards have forgotten those writes.

**Test.** `UpgradesTest.checkOldNames`. `ReleasedFormatTest` now expects the refusal, where it expected a repeat's first answer.

**Cost and what else was tried.** A true repeat is refused too, so a write that format 4 saved in part is not finished by one. No check can tell the two apart: an outcome of format 4 holds no hash or count of its rows. For a day, each named write costs a question to all shards, which was not measured. A cluster that 89464723 has opened was [not asked at first](name-counts-twice-after-two-upgrades.md).

## Why a repeat cannot get its first answer

An outcome of format 4 has a position, the end of its piece and, for some writes, the hashes of the keys that it touched. It has no table, no statement and no value. Its log is trimmed at each safe cut.

Take two histories. In one, `till:1` adds 1 to a balance, and an unnamed write adds 2. In the other, `till:1` adds 2, and the unnamed write adds 1. They leave the same rows and the same outcomes.
Now `till:1` comes again, and adds 1. In the first history it is a repeat, and should be told that it was saved. In the second it is another write, which that answer would lose.
No rule that reads the folders can answer both, so one promise must give way, and a refusal loses nothing. `old_name_loses_its_answer` shows what is left.

| option | why not |
|---|---|
| Give the first answer, as 89464723 did | That is the loss above |
| Give it to an `INSERT` whose rows are all in the table | Another write may have put them there. It does nothing for an `UPDATE`, or for a table with no key |
| Compare with the log's tail | It has the last seconds only, and a bound write, where a name now stands for the request's text |
