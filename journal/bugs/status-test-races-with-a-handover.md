# A test read a cluster's status in the middle of a handover

Found by a full run of the tests.

**How it showed.** `CredentialsCommandsTest` added a fourth node, and the next `cluster status` had two nodes `recovering`.

**Cause.** Shards move to a new node after `cluster start` has returned, and the status rightly said so.

**Fix.** The test waits for the status to say that the cluster is ready.

**Test.** That one.

**Cost and what else was tried.** None.
