# A name from format 4 counted twice once it was forgotten

Found by an independent tester (a model) of the operator's tools.

**How it showed.** A debit from before the upgrade was applied again when it was repeated after `--remember-writes`, in a transaction or by a user with no credentials.

**Cause.** [The first fix](old-names-lose-or-double-writes.md) looked only at remembered outcomes, and stopped asking once those were gone. The trace of a forgotten name is under the plain producer, and only on the shards of its rows.

**Fix.** The shards look at those traces too, and a cluster that came from format 4 never stops asking. A name that has been registered since passes. A node remembers, for 10,000 producers, from which sequence on all names are new.

**Test.** `ProducersTest.aNameFromBeforeTheUpgradeStaysUsedOnceItIsForgotten`.

**Cost.** In such a cluster, the first named write of a producer on a node costs a question to all shards, for good. That was not measured. A trace has no date, so a user is also refused a sequence that `admin` has used and that is forgotten.

## After 89464723

Its roster does not say that the cluster came from format 4. `name_across_two_upgrades` shows the debit that then counts twice.

Once the name is forgotten, no fix is possible. If its rows are on its home shard, it leaves just the trace that a write of `admin` under format 5 leaves. Another user's write of that name must be refused in the first case, and saved in the second.

While it is remembered, it has pieces and no registration, which only format 4 left. Asking every upgraded cluster for that was written, and dropped before it ran. A shard learns that it has no such outcome only from a whole turn of its sweep,
and forgets that at each restart. So all clusters of format 5 would ask all shards before each named write, again after every restart, for a retry that has waited through two upgrades within a day.
