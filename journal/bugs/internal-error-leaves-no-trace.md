# `XX000` could leave no stack trace in the log

Known from reading the code, and listed among the known issues with no test.

**Cause.** Only a session's own thread logged a bug. Shards and the gateway turned theirs into the client's error, and dropped the trace.

**Fix.** `SqlException.of` logs it, once for each place, so that a repeated request cannot fill a disk.

**Test.** `SqlExceptionTest`, which was seen to fail.

**Cost.** None is known.
