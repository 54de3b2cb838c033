# A query of no table stops its node, or blocks all its reads

**Found by** two independent testers (models), of stress and of access.

**How it showed.** A large `generate_series` ran a node out of memory. A slow one went on after its time-out, and held up every other read.

**Cause.** Such a query ran with no meter, on the pool that all reads need.

**Fix.** It goes through `LastStep`, as the end of every other query does.

**Tests.** `StatementLimitsTest`.

**Cost.** A series that takes over a sixth of the heap gets `54000`.
