# A host stopped when a roster removed its guest

**Found by** the simulator, with guests.

**How it showed.** An owner stopped with a `NullPointerException`, when a node was drained.

**Cause.** A host's runtime now outlives rosters. It told a guest that its session had ended, and looked the address up in the roster that no longer had that node.

**Fix.** It sends only to guests that the newest roster has as up.

**Test.** `GuestsTest.aHostGoesOnWhenOneRosterRemovesItsGuest`.
