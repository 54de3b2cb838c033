# A Java client's writes of one `INET` key pass each other

**Found by** an independent tester (a model) of the clients.

**How it showed.** It wrote `2001:db8:0:0:0:0:0:1` and then `2001:db8::1`. Both were confirmed, and 163 of 600 keys kept the earlier row.

**Cause.** The client orders writes by a hash of their keys, and only the node brings such a text to one form.

**Fix.** Arrays stay out of the hash, as `JSONB` did, and an address counts by a text that all its spellings share.
My first fix left addresses out too. Their writes then went one at a time, and an independent tester (a model) of that fix had 24,000 of 40,000 fail at their deadline.

**Test.** `ClientFaultsTest.onlySpellingsOfOneAddressTakeTurns`, seen to fail.

**Cost.** A client's writes to a table whose whole key is an array go one batch at a time.
