# One bad bit in `identity` keeps a node from starting

**Found by** an independent tester (a model) who went through the admitted gaps.

**How it showed.** The node exited at each start, and told the operator to move its folder aside.

**Cause.** Every other file is repaired from the node's peers. This one says who those are, and there was one copy of it.

**Fix.** The folder keeps a second copy. A start takes whichever can be read, and writes the other again. Entering the cluster anew was not tried: the node would have to trust whichever cluster `--join` leads to with another's files.

**Test.** `StartingTest.everyDamagedByteOfAnIdentityIsNoticedAndMendedFromItsCopy`.

**Cost.** One more small file. Damage to both, or to an older release's folder before its first start, still takes an operator.

**Slip.** The first form of this change dropped the check for tables that an earlier upgrade had mixed up. `UpgradesTest` showed it, and it was put back.
