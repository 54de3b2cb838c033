# Rules that leave a threshold stop for ever, and show as live

**Found by** an independent tester (a model) of the dataflow.

**How it showed.** A hot card made eight rules come out of their threshold. Reads of them then hung, through restarts.

**Cause.** An operator that a later plan lacked was taken for abandoned, though a threshold leaves while its members live on. No suspension followed that kind of halt.

**Fix.** An operator is abandoned only if all that it reaches is gone. Every kind of halt now gets a suspension, and this one a rebuild.

**Tests.** `PlanVersionsTest.aThresholdThatALaterPlanLacksIsAbandonedOnlyWithItsMembers`.

**Cost.** A drop that abandons work logs an order that does nothing.
