# A refresh that was cut short left a slot

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** Its node was killed, or the subscription dropped, while the new slot waited for a transaction. The slot then held the WAL for ever.

**Cause.** The slot is made before anything is logged.

**Fix.** The database now checks the connection while the slot waits, and gives the slot up if the node is gone. A refresh's slot is named after the one before it alone, so that a drop removes it too. To have the reader make the slot after the statement is logged was considered. A reader could then make it again just after a drop. A node that died between the slot's creation and the log still left it, which [is fixed too](unlogged-statement-leaves-a-slot.md).

**Test.** `SubscriptionTest.aDropDuringARefreshLeavesNoSlot`.

**Cost.** None.
