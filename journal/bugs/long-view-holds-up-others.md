# Planning a long view holds up all clients

**Found by** a fixer (a model) who tried five kinds of very long view.

**How it showed.** A join with 15,000 conditions held up writes to another table for 30 s, on both nodes that were tried.

**Cause.** A view is first planned as a trial on its session's thread, with no meter, and then on every node's event loop. One step took time by the square of the conditions.

**Fix.** **In part.** That step is linear. The trial checks the time-out and cancels between its steps, so a view that outlasts them is never logged.
Nodes now plan it [off their event loops](../definitions-in-a-large-catalog.md#off-the-event-loop). But it governs the next epoch, so writes still wait for it: 2.2 s with 38,000 conditions, when last timed on the loops. A fixed limit on the trial's time would refuse good views on busy machines.

**Test.** `OvertakenStatementsTest.aViewWhosePlanningOutlastsItsTimeOutIsNeverLogged`, which failed before. `long_view_holds_up_others` is expected to fail.

**A second attempt.** A profile of the nodes' planning had a quarter in compiling, a fifth in counting the same huge expression's nodes, and an eighth in finding functions. The count now stops at its bound, and two hot walks lost their streams and copies.
On three new nodes that shared four busy cores, in turn, the longest write took 0.78 and 0.64 s before, and 0.61 and 0.49 s after. The planning's CPU was 0.55 and 0.41 s on a node before, and 0.39 and 0.47 s after, so the gain is within the noise.
Beside a compiler the old code held a write for 1.5 s. The time is still linear in the view, so a longer one or a slower machine passes 2 s. Only a definition that governs from a later epoch would end that, and it was not built.

**Cost.** A long trial pauses for a millisecond between its steps.
