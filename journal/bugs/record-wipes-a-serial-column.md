# A record that left out a nullable serial column wiped it

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** After `DROP NOT NULL`, a stored 77 became NULL.

**Cause.** Any default but a literal passed for one that is computed anew. A source computes no serial.

**Fix.** A column whose default gives no value counts as left out.

**Test.** `CorrectionsTest.soDoesOneThatWouldWipeASerialColumn`.

**Cost.** None.
