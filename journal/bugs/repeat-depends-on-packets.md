# A true repeat gets `22023`, depending on how its bytes arrived

**Found by** an independent tester (a model) of the core. It was a regression of [the fix for `Flush`](lone-update-conflicts-after-flush.md).

**How it showed.** A named write was sent with a `Flush` before its `Sync`. If the `Sync` had arrived in time on just one of two tries, the second was told that the name was another write's.

**Cause.** Timing decided between a lone write and a transaction, and neither knew the other's record.

**Fix.** Each now does. A transaction that finds its first statement registered runs it alone. A lone write that finds a commit under its name is repeated as a transaction.

**Rejected.** Always making such a named write a transaction: it would get `40001` on a busy row again.

**Test.** `RequestsTest.aNamedWriteIsRepeatedWheneverItsSyncComes`.

**Cost.** One more sync for a write that is refused with `22023` under a name.
