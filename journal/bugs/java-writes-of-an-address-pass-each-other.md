# A Java client's writes of one `INET` key pass each other

**Found by** an independent tester (a model) of the clients.

**How it showed.** It wrote `2001:db8:0:0:0:0:0:1` and then `2001:db8::1`. Both were confirmed, and 163 of 600 keys kept the earlier row.

**Cause.** The client orders writes by a hash of their keys, and only the node brings such a text to one form.

**Fix.** Every type that is sent as text stays out of the hash, as `JSONB` did. Normalizing in the client would need the parsers there.

**Test.** `ClientFaultsTest.twoSpellingsOfOneAddressTakeTurns`, seen to fail.

**Cost.** A client's writes to a table whose whole key is an address or an array go one batch at a time.
