# A view that reads one more column of a small joined table stops every node

**Found by** an independent tester (a model) of the dataflow.

**How it showed.** 4 million payments were joined to 5,000 merchants. A view of one more merchant column ran all nodes out of heap, and each restart did so again.

**Cause.** The small side was taken back and sent again in one epoch, so the join gave each of its rows twice. Corrections had no bound in an epoch with a handout.

**Fix.** A column counts as read only once its reader's scan has begun, so the old and new rows cancel before the join. Whatever is left meets [one bound on every pass](../floods-and-rebuilds.md).

**Tests.** `HotKeysTest.aViewThatReadsOneMoreColumnOfTheSmallSideRevisesNoRowOfTheJoin`.

**Cost.** None known. The planner is unchanged.
