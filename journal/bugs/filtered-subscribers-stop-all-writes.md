# Filtered subscribers stop all writes

**Found by** an independent tester (a model) of careless load.

**How it showed.** Each node had 30 subscribers with `WHERE region = n`. After 50,000 small rows the heaps were full, and every write got `53200`, with advice to delete rows. No subscriber was ended.

**Cause.** A filter on columns outside the key keeps the rows that it has shown, up to 16 MiB. No limit counted them together.

**Fix.** `FilterMemory` gives them an eighth of the heap, within the joint limit of all requests. A subscriber that asks for more gets `53200`. The last quarter is only for those that hold less than their share, so large ones do not end small ones.
They are not charged to the sessions' memory, since they would fill that for good, and statements would be refused.

**Test.** `ChangeFilterTest`.

**Cost.** Subscribers are ended that went on before.
