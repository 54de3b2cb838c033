# A spare that had just returned began a routing term when it inherited its shard

**Found by** a simulator seed in which two disks of a shard stuck, just as its third replica returned.

**How it showed.** The heir logged that it "has not heard how the routing term began", and every shard sent its rounds again.

**Cause.** An owner told its spares that only when it finished an epoch, or when a running spare asked. This owner finished none, and the spare did not run yet.

**Fix.** An owner also tells them at each roster.

**Test.** `PromotionsTest.anHeirThatHasReturnedWhileItsOwnerFinishedNothingNeedsNoTerm`.
