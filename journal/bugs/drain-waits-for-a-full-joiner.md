# A drain waits for copies that have no room

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A fourth node joined with 28 MB of disk, for about 50 MB of rows, so its copies waited and every write got `53100`. The operator drained it. The drain never ended, and writes stayed refused, though the other three had room.

**Cause.** `Balance` moved a replica only if all three of its shard were complete. The one that was not complete was the draining node itself. `Repair` replaces only nodes that are down.

**Fix.** A draining follower that is not complete is replaced at once, if the owner is complete and so is every replica that stays. The shard loses no complete replica. The node keeps what it has, as a former, until three are complete again.

| option | outcome |
|---|---|
| Replace it only if the other two are complete | Not built. Two full joiners in one group would wait for each other |
| Replace it whenever one replica is complete | Not built. After two restarts, the draining node may be the quickest way to a second complete copy |

**Tests.** `PlacementTest.joinersWhoseCopiesNeverEndAreDrained` failed without the fix, in all four cases. `aDrainingReplicaKeepsItsPlaceWhileOneThatStaysIsNotComplete` guards the limit. With the fix, the tester's drain ended within 2 s of its roster.

**Cost.** None that was measured. A draining node that restarts is now replaced before it has read its checkpoints again.
