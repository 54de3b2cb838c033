# A transaction whose name `89464723` dropped counts twice

**Open.** Found by an independent tester (a model) of the fixes to repeats.

**How it shows.** Under `89464723`, a named transaction has an error under a savepoint before its first write, goes on, and commits. Its repeat is saved again, under that release and after the upgrade.

**Cause.** That release dropped the name at the error, and saved the transaction with none. Today's code keeps the name.

**Why there is no fix.** The folder has no trace of the name, so nothing tells the repeat from a first try. A refusal would have to meet every new transaction of that shape too. This is by reasoning, and nothing was built.

**Test.** `stated/test_old_savepoint_drops_its_name.py`.
