# Planning a long view holds up all clients

**Found by** a fixer (a model) who tried five kinds of very long view.

**How it showed.** A join with 15,000 conditions held up writes to another table for 30 s, on both nodes that were tried.

**Cause.** A view is first planned as a trial on its session's thread, with no meter, and then on every node's event loop. One step took time by the square of the conditions.

**Fix.** **In part.** That step is linear. The trial checks the time-out and cancels between its steps, so a view that outlasts them is never logged.
The event loops still plan it: with 38,000 conditions a write waited 2.2 s. Moving that off them would need epochs that wait for a plan, and was not tried. A fixed limit on the trial's time would refuse good views on busy machines.

**Test.** `OvertakenStatementsTest.aViewWhosePlanningOutlastsItsTimeOutIsNeverLogged`, which failed before. `long_view_holds_up_others` is expected to fail.

**Cost.** A long trial pauses for a millisecond between its steps.
