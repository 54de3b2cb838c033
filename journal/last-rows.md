# Differences that fit in no heap

A subscriber needs a view's new rows less its old ones after a rebuild or a replace. That may be larger than any heap, and the subscriber may come an hour later, after a failover.

| option | result |
|---|---|
| The subscriber's node reads the old rows before the rebuild, which waits up to 30 s | Built first, and replaced. It served only subscribers that were there and quick |
| The shards write the difference into the kept changes | Not possible: an epoch's rows are whole in memory until its checkpoint |
| The shards spool it to scratch files | Argued, not built. A failover loses it, and all reads wait for both scans |
| An operator that holds the difference, built in steps beside the new version | Argued, not built. It would also cover shared operators, but every replace of a large subscribed view would take a build, even a change of `HAVING` |
| **Freeze the old version's last operator, and keep it** | Kept. It costs no work, and is replicated and split like any state |

The frozen operator stays in the plan under the old version's id. A switch must not depend on who subscribes, since checkpoints do not keep those notices. So every view leaves one, and an order frees it.

An operator that goes on for other views cannot be frozen.

| option for those | result |
|---|---|
| A replace shares no last operator with its own last version | Argued, not built. A third view may share it too |
| Keep the old version running, and take its changes back | Argued, not built. It needs a second history, and the work that the replace was to end |
| Copy the rows at every such replace | Argued, not built. Views that nobody follows would pay for a build |
| **Wait for an order that names the subscribed views, and build copies of those** | Kept. A copy is an ordinary view in the plan, so steps, trials, halts and recaps need nothing new |

A copy has an id of its own, and does not take over that of its view. Its rows lie on other shards, so a read that the switch overtakes on only some shards would miss rows, or see them twice.

The new version's first rows are not kept. Giving the difference to its present rows would skip all versions since the switch in silence. So the node takes those changes back, gives the rest at the switch's position, and resumes from there.
A [short replace](short-replaces.md) cannot be taken back, so a view that has last rows keeps its changes in full.

In the simulator, a replay with other limits did not flood where the first run had, which left frozen rows that were no version's. The shards refuse to read those, and the node goes on to later ones.
On real nodes, a read that had waited for a rebuild went on waiting, since the plan still showed the old version as suspended.
