# `cluster start` fails after a change of the password

**Found by** an independent tester (a model) of access.

**How it showed.** After `rotate --password`, which advises a restart of one node at a time, `cluster start` started the node and then failed with `cannot log in`.

**Cause.** It asked every node whether it was ready, with the new password. Those that had not restarted still had the old one.

**Fix.** If it has started some nodes, another that refuses the password is not waited for. A started node is ready only once all owners are.

**Test.** `CredentialsCommandsTest`.

**Cost.** None. With nothing to start, it still says that it cannot log in.
