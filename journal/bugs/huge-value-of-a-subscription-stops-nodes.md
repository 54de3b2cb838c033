# One huge value in a followed database stopped node after node

Found by an independent tester (a model) of the manual's admitted limits.

**How it showed.** A text of 130 MB ran each node that took the subscription over out of heap.

**Cause.** The driver allocates a message of a slot or a copy whole, before the row's limit can be checked.

**Fix.** `GuardedSocket` reads each message's header, and refuses one of over a sixteenth of the heap. The driver's `maxResultBuffer` covers only results, and its socket factory sits below TLS. So the guard is put under the open connection, through one field that is reached by reflection.

**Test.** `SubscriptionMemoryTest.aHugeValueStallsItAndStopsNoNode`.

**Cost.** A new version of the driver must keep that field, or every test of subscriptions fails.
