# `transaction_timeout` keeps a subscription's copy from ending

**Found by** an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** On PostgreSQL 17 or later, each try ended with a failed connection.

**Cause.** The session turned off only the older time-outs.

**Fix.** It turns this one off too, where the server has it.

**Test.** The tester's script, in `testing/known-issues/fixed/`, since it needs PostgreSQL 18.

**Cost.** None.
