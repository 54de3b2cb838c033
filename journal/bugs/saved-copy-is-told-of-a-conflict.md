# A saved COPY was told of a conflict

**Found by** an independent tester (a model) of named writes and their repeats.

**How it showed.** The repeat of a saved `COPY` got `40001` if one of its columns was dropped while it was sent.

**Cause.** `Writes.save` refused it before any shard was asked, and `NamedWrite` took that for a refusal which the shards remember.

**Fix.** If an earlier try has registered the name, that check gives `40003`. A first draft also did so under the fresh name that follows a conflict, which `OvertakenStatementsTest` caught.

**Test.** `FailedRepeatsTest.aCopyDuringWhichAColumnIsDropped`.

**Cost.** It does so even if that try was not saved.
