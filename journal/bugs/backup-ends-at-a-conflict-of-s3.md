# A backup ended at a conflict of S3

**Found by** an independent tester (a model) of the operator's tools, with a mock of S3.

**How it showed.** One `409 ConditionalRequestConflict` ended a backup, though S3 asks for another try then.

**Cause.** The SDK does not retry that answer.

**Fix.** `S3Place` has it retried like other passing failures. The write stays conditional, so it replaces nothing.

**Test.** `S3FaultsTest`.

**Cost.** None is known.
