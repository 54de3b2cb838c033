# A `SELECT` that works for over 60 s fails as if the cluster were down

**Found by** an independent tester (a model) of stress.

**How it showed.** A long aggregate on a healthy cluster got `57P03`, which tells a client to send it again.

**Cause.** A read was given up after a minute with no part of its answer, and an aggregate sends none until it ends.

**Fix.** While the cluster is live a read may work for ten minutes, and then gets `57014` with that limit.

**Tests.** `LongReadTest`.

**Cost.** A read whose answer is lost with no sign of a fault now waits ten minutes.
