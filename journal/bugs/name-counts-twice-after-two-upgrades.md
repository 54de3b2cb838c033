# A name from format 4 counted twice after two upgrades

Found by reading, by the model that [fixed the direct upgrade](forgotten-old-name-counts-twice.md), and then shown on real nodes.

**How it showed.** A debit was named under format 4, and the cluster was upgraded to 89464723 and then to this release. The repeat was applied again if it came in a transaction, or from a user with no credentials.

**Cause.** `Format4Names` asked the shards only if the roster said that the cluster came from format 4. The rosters of 89464723 do not say that.

**Fix.** It asks in every cluster in which an earlier release has made a relation. Format 5 registered every name, so one that has pieces and no registration is of format 4, and gets `72000`.
So does a name that may be among its own producer's forgotten ones, on any shard. A user's name in its plain form, which format 4 kept with no credentials, counts while it is remembered.
Once forgotten, it counts only on a shard that has a floor of epochs, which only format 4 raised.

**Test.** `UpgradesTest` with the fixture `format-4-then-5`. With `format-5` it checks that a user can still take a name that `admin` has used. The case on real nodes passes too. With the shards asked only where the roster names format 4, the first was seen to fail.

**Cost.** After any upgrade, each named write asks all shards until they have forgotten the earlier release's writes, and again from a restart until each has swept its outcomes once. After that a producer asks once on each node.
That was not measured. A true repeat of a lone write of format 4 now gets `72000` here too, where 89464723 gave its first answer, and lost another write under that name.

## What is left

If format 5 or 6 has forgotten the name, it leaves just the trace that a write of `admin` under format 5 leaves. A user's write of that name must be refused in the first case, and saved in the second.
`forgotten_name_across_two_upgrades` shows the debit that counts twice.

| option | why not |
|---|---|
| Refuse in both cases | A trace is a producer's highest sequence, and stays for good. In any cluster of format 5, a running program would stop at the upgrade if `admin` had once used its producer's name with a higher sequence |
| Find another mark of format 4 | I read what the conversion of 89464723 writes. It keeps the floor of epochs, which is used above, and old views' plan version, which a cluster need not have |

A `POST` of rows that had bad lines had [another name](old-post-with-bad-lines-counts-twice.md).
