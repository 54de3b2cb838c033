# A read gave up behind an upgrade's rebuild

**Found by** a fixer (a model), from a failure of `Format6Test.everyKindOfThingOpensWhole` in a full run of the tests.

**How it showed.** A read of a table just after the upgrade got `57P03`, "the cluster is behind". On one core with 30 busy threads beside the nodes, all three cases of that test failed so.

**Cause.** A read waited over 2 s only if the tables had reached its version. But an upgrade binds, plans, builds and switches all views at once, on cold code, and those steps hold up the tables too. P4 says that a read waits behind a rebuild.

**Fix.** A read also goes on waiting while the last finished version has a view of the earlier release. It goes by that version's rules, since the newest ones have the views live before the workers have switched. Reads that select `_version`, and reads in an outage, are as before.

**Test.** `UpgradeReadsTest`, which fails without the fix. With the same busy threads, the three cases passed, with reads of up to 8 s.

**Cost.** During that rebuild, a cluster that is merely slow keeps a read for up to 10 minutes, where it refused it after 2 s.

**Wrongly guessed.** One core with no rivals, and with ten, did not show it. Its reads took up to 2.3 s.

**It came back with format 9,** whose upgrade keeps the views, so that nothing is rebuilt. `Format8Test` met it twice on a busy machine, and a first read after a cold start with 3,000 views met it at once.
A read now also waits until this node has finished the epochs that were closed before the cluster went live, and then for as long again, since writes have queued up meanwhile. `ReplayReadsTest` fails without that, and `Format8Test` no longer repeats its first read.

**What is left.** Other rebuilds, and plain overload, still end such a read after 2 s.
