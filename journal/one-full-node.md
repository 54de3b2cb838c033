# One full node

A barrier carries the union of all nodes' shortages, so one full disk or heap stopped every writer, however much room the others had. Among 800 nodes that would be a daily event.

| way | outcome |
|---|---|
| Refuse only the writes for its shards | Any write's rows may reach any shard's operators |
| Drain the node | It ends the process for good, which is an operator's decision |
| **Disk: the node asks to be voted out**, as for a slow disk | Chosen. It must lose its replicas too. It costs one failover, and the cluster one live member |
| **Heap: the node asks to be marked slow** | Chosen. Only owned shards need much heap, and they move as planned |

Moving is harmful if the others are nearly as full, as they are when the data has simply grown. So each barrier also says whether a node could take more, and a node goes only if two thirds of the shards' owners could.
A disk goes at 1.25 times its reserve, so that one which fills slowly refuses no write. One that fills at once, or a full heap, refuses writes for the 5 s that rule out a passing peak, and until the move ends.

A shard that is too large for any node would go round the cluster. So only one node at a time gives up its shards for its heap, each time for four times as long, and at most a quarter of the members are out as unfit.

The first version [flapped among four nodes](bugs/an-unfit-node-of-four-keeps-returning.md). `EvacuationTest` has the cases. The heap's move has run only in the simulator.
