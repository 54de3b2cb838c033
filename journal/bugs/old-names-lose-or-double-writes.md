# Names from format 4 lost another write, or counted a retry twice

Found by a model that tried, on real nodes, each limit that the docs and the journal admitted, and by an independent tester (a model) of the operator's tools.

**How it showed.** Twenty other rows under an old key got `200`, and one was saved. A debit was applied again when it was repeated by a user with no credentials, or in a transaction.

**Cause.** Format 4 registered no request for a name, and logged the write under the name as given. A repeat now has a name that is scoped by its user, or by its table.

**Fix.** On a cluster that came straight from format 4, `Format4Names` asks all shards before a name is registered or claimed. One that was used before the upgrade gets `72000`. The asking ends once the shards have forgotten those writes.

**Test.** `UpgradesTest.checkOldNames`. `ReleasedFormatTest` now expects the refusal, where it expected a repeat's first answer.

**Cost and what else was tried.** A true repeat is refused too, so a write that format 4 saved in part is not finished by one. No check can tell the two apart: an outcome of format 4 holds no hash or count of its rows. For a day, each named write costs a question to all shards, which was not measured. A cluster that 89464723 has opened is not asked, since its roster no longer says where it came from.
