# One wrong clock refused good rows, or expired saved ones early

Found by an independent tester (a model) of the core.

**How it showed.** A node that was two hours ahead answered a fresh row with `23514`. One that was an hour behind dated `DEFAULT now()` so that the row soon left.

**Cause.** Both used the node's own clock.

**Fix.** A `POST` judges ages by the cluster's time, and `now()` is never earlier than that.

**Test.** None in the project, since nodes in one process share a clock. The tester's script, which shifts one process's clock, passes both ways.

**Cost and what else was tried.** While the cluster's time is unknown, a slow node still uses its own.
