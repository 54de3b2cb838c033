# Two old disks and a late third

## The problem

An outside check killed five idle nodes just after an acknowledged `INSERT`, put back earlier copies of two replicas of a shard, and
started the third 30 s late. Rows were lost in nine rounds of nine. In some a view also disagreed with its table, or the cluster stayed stuck.
The released build did the same for us on real processes: 180 rows were left of 200.

A shard with no complete replica went on with two holders after 10 s. A check across shards was to catch old disks, but shards may rightly be
one epoch apart, so it could not see a shorter rollback. The simulator had a rule that kept the third replica from being late.

## Making the simulator see it

The first version of the fault copied two replicas of a random shard, waited for 1 to 60 acknowledgments, and put the copies back. It passed 60 seeds of 60
on the faulty code. Copying 5 to 40 ms before an acknowledgment passed 24 of 24. The write was seldom on that shard, and a longer rollback is caught
by the check across shards. Taking the two victims from the disks that hold the acknowledged row failed 3 seeds of 24.

## Four causes

| symptom | cause | remedy |
|---|---|---|
| lost rows | Two old disks agree with each other, and look sound | Wait for all holders, with no time limit |
| a view disagrees with its table | The lost rows had already reached other shards' operators, and their checkpoints. The replay made the same epochs again, found a delta for them on disk, and kept the old one | A checkpoint names its history |
| stuck with every node up | The returning replica knew of a committed record that the new log lacked, so no copy counted as intact. Or the old copies lacked a delta that was safe, were called complete all the same, and so released the only holder that had it | Wait for all holders. After one is given up, drop logs of an earlier history |
| two rosters with one number | The vote allowed for one old disk. Three of five decide a roster, two of them forget it, and the third is late | The vote allows for two, unless the late member is being removed |

The last was found by reading, and not by a seed. It makes a cold start of five nodes need all five, which their shards need anyway.

That still left three. A cluster of nine may have three old disks and no shard with more than two of them. If those and two late nodes had decided a
roster, the other seven decided it again, and could pick an owner that never saw the writes in between. `RestartTest` showed two rosters with one number at
its first seed. The vote now allows for any minority. We looked for a bound between the two, since a forgotten roster does harm only if each of its groups
has a late node. But a roster may change a single group, so there is none. The price is that a cold start also waits for a member that holds nothing.

## Where a history lives

Waiting removes the fault inside the promise. But an operator must be able to give up a destroyed node, and if the other two are old copies,
the result must be fewer rows and never a wrong view. These were weighed on paper, and only the last was built.

| option | why not, or why |
|---|---|
| A checkpoint names the log record that closed its last epoch | It binds a shard to its own log. The wrong rows were in other shards' checkpoints, whose logs had lost nothing |
| Refuse to go on if any checkpoint is past the end of any log | It misses a checkpoint on a node that returns later, and leaves no way on |
| Drop all checkpoints past the safe cut | A paused node may know of a later safe cut, and a removal that loses nothing would still drop files |
| The roster lists each fork, with the last epoch that all logs had closed | Any node judges any file alone, however late it returns. A removal that loses nothing drops no checkpoint. It costs one more roster, and does not depend on the checkpoints' format |

With the check of a checkpoint's history switched off, `GivenUpHolderTest` finds 291 rows in a view of a table that has 282.
With old logs kept, it finds the cluster stuck with every node up. Neither symptom came up in our three rounds on real processes with the released build,
two of which lost rows. On the faulty code, three rounds of `dunlin chaos --faults rollback --epoch-millis 200` broke `SAVED_IS_KEPT`, `COUNTED_ONCE` and `RESULTS_EQUAL_RECOMPUTATION`.
