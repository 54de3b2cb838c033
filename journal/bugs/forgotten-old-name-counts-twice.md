# A name from format 4 counted twice once it was forgotten

Found by an independent tester (a model) of the operator's tools.

**How it showed.** A debit from before the upgrade was applied again when it was repeated after `--remember-writes`, in a transaction or by a user with no credentials.

**Cause.** [The first fix](old-names-lose-or-double-writes.md) looked only at remembered outcomes, and stopped asking once those were gone. The trace of a forgotten name is under the plain producer, and only on the shards of its rows.

**Fix.** The shards look at those traces too, and a cluster that came from format 4 never stops asking. A name that has been registered since passes. A node remembers, for 10,000 producers, from which sequence on all names are new.

**Test.** `ProducersTest.aNameFromBeforeTheUpgradeStaysUsedOnceItIsForgotten`.

**Cost.** In such a cluster, the first named write of a producer on a node costs a question to all shards, for good. That was not measured. A trace has no date, so a user is also refused a sequence that `admin` has used and that is forgotten.

A cluster that 89464723 has upgraded had [the same fault](name-counts-twice-after-two-upgrades.md).
