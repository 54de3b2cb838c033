# A statement that was never logged left its slot behind

Found by a fixer (a model) who read the code, after [a first fix](failed-refresh-leaves-a-slot.md).

**How it showed.** `CREATE SUBSCRIPTION` made its slot, and then another connector had taken the name. The slot held the WAL for ever. A node's death at that point would do the same.

**Cause.** The lasting slot was made before the statement was logged.

**Fix.** The statement makes a temporary slot, `DraftSlot`, and copies it to the lasting one once the catalog names that. A drop first ends the sessions of all drafts, so no copy can follow it.
A first version gave all tries one draft. A repeat would then have relied on the draft of a node that was cut off, and ended with no slot.

**Test.** `SubscriptionTest.aStatementThatIsNotLoggedLeavesNoSlot`.

**Cost.** If the node fails between the log and the copy, the subscription stalls with no slot until a refresh. The statement needs two free slots, as the copy of the rows did already.
