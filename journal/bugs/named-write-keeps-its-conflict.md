# A named write that a migration has overtaken got `40001` at each repeat

**Found by** an independent tester (a model) of the core. The fences of migrations had caused it.

**How it showed.** The usual loop that runs a conflict again never ended under its key.

**Cause.** Shards remember each refusal under its key, so that no late copy is saved after a client was told no, and a repeat gets the first answer.

**Fix.** A repeat that gets this refusal goes on under a name that follows from the refused one (`NamedWrite.pastConflicts`), as a statement, a `COPY` or a `POST`. Every repeat takes the same way, and nothing can be saved under a name that it has passed, so the write counts once.
Where shards disagree on why they refused, this refusal wins. Not remembering it was rejected: a write on several shards logs its refusal on all of them, and a repeat that races it could be saved on only some.

**Test.** `OvertakenStatementsTest.aNamedWriteThatSuchACopyHasRefusedIsSavedOnceUnderItsName`, whose four cases failed before.

**Cost.** Each such conflict adds a registration and a refused write to every later repeat. As with a transaction, a try that is still on its way may be saved after another has got `40001`.
