# The upgrade of 3,000 views got healthy nodes voted out

Found by an independent tester (a model) of the first fixes to the upgrade.

**How it showed.** Nodes were voted out in turn, with a hub that seemed stuck, and one ran out of memory.

**Cause.** All views were bound into one order, and every node planned them in one step.

**Fix.** A rebuild starts from at most 100 views, and the next waits until that one governs.

**Test.** None in the project, since it shows only as time. The tester's script had all 3,000 views live after 49 s with nobody voted out, in one run on three shared cores.

**Cost and what else was tried.** Views that read each other still go in one order, however many they are.
