# A named write that a migration has overtaken gets `40001` at each repeat

**Found by** an independent tester (a model) of the core.

**How it showed.** The usual loop that runs a conflict again never ended under its key.

**Cause.** Shards remember each refusal under its key, so that no late copy is saved after a client was told no, and a repeat gets the first answer.

**Fix.** **Open.** Not remembering this refusal was considered: a copy that is too narrow for a fence can never be saved. But a write on several shards logs its refusal on all of them, and a repeat that races it could then be saved on only some. The error now says that the write needs a new key.

**Test.** `named_write_keeps_its_conflict_for_ever`, which is expected to fail.

**Cost.** None.
