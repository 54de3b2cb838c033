# After a repeat, `last_version` is that of a later write

**Found by** an independent tester (a model) of the core.

**How it showed.** On a connection that had written since the first try, as a pooled one has, `SHOW last_version` after a repeated transaction gave the later write's version.

**Cause.** The session kept the highest version that it had written.

**Fix.** A repeated write, transaction or definition sets it to its own version. The floor of the session's reads still only rises.

**Test.** `FailedRepeatsTest.itIsToldItsFirstVersionAfterALaterWrite`. All four cases failed without the fix.

**Cost.** `last_version` can now go down on one connection.
