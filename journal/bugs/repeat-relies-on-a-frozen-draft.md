# A repeated `CREATE SUBSCRIPTION` relied on a frozen node's draft slot

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** A node froze while its statement waited for an open transaction. The repeat on another node succeeded, but the subscription had no slot. Also, one of three statements at once failed, since its draft "does not exist".

**Cause.** [`DraftSlot`](unlogged-statement-leaves-a-slot.md) made no draft while another was still being made. The release did not have this. As for the second, PostgreSQL drops a session's temporary slots at any error, such as that of a copy which comes second.

**Fix.** Each statement makes its own draft unless the lasting slot is there, and drops it only if it still exists.

**Test.** `SubscriptionTest.twoThatCreateItAtOnceLeaveOneThatWorks`. It had required that the second statement does not wait, which was the bug. It now requires two drafts, two successes, and one slot at the end.

**Cost.** A repeat waits for open transactions too, and needs a free slot.
