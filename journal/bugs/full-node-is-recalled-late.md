# A full node was recalled a minute late

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One of four nodes stood aside for its disk. Others restarted four times in turn, so it was taken back each time. Then one died, and no read was answered for 59 s. With no restarts that took 3 s.

**Cause.** Each eviction within 30 s of a return doubled the node's wait for its next seat, as if its links flapped. The dead peer then counted as a bad link, which made the wait eight times as long.

**Fix.** An eviction of a full node starts the count again.

**Test.** `DetectionTest.aFullNodeIsRecalledAsSoonHoweverOftenItHasStoodAside`, which failed without the fix.

**Cost.** A full node whose links do flap asks for a seat every 4 s, but only while the cluster cannot do without it. Slow nodes still back off, since their return may be what makes them slow.
