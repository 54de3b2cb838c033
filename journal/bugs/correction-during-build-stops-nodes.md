# A correction during a build stops every node

**Found by** an independent tester (a model) of the dataflow, and by one of the known issues.

**How it showed.** An `UPDATE` of all merchants went well alone. During a build over their join it ran all nodes out of heap, also in their replays.

**Cause.** The bound on corrections was off in every epoch with a handout.

**Fix.** [One bound on every pass](../floods-and-rebuilds.md) has no exemption. A flooded build starts over.

**Tests.** `FloodTest.aCorrectionIsBoundedWhileAnotherViewIsBuilt`.

**Cost.** A build that is flooded four times fails with `54000`.
