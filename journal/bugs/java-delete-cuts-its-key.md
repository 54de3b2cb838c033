# A Java delete cut its key

**Found by** an independent tester (a model) of the fix that cuts a text's trailing spaces.

**How it showed.** With a `VARCHAR(3)` key, `delete("abc  ")` deleted the row `abc`, which SQL's `DELETE` leaves.

**Cause.** The key went through the rule for a value that is stored.

**Fix.** Such a key gets `22001`, as in `5074c773`. By now the client [cuts no `VARCHAR`](old-writer-cuts-a-widened-key.md).

**Test.** `fixed/test_java_delete_cuts_its_key.py`.

**Cost.** None.
