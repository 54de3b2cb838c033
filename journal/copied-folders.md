# Telling a copied folder from the original

## The problem

Three members that get old folders look exactly like three that lost power, so they went on as the old cluster. Copies of running folders were taken too, and could lack a saved write while they had a later one.
[The entry on branches](rosters-that-branch.md#what-no-fix-can-reach) said that no fix was possible, since both runs have the same disks. That was wrong for the usual way in which old folders come back.
They have the same bytes, but a copy is made of new files.

## Options

| way | why it lost or won |
|---|---|
| The change time of a file, which no tool can set | It also changes at `chown -R`, which Kubernetes does at each mount of a volume with `fsGroup`. Every cold start would then wait for an operator |
| The device and the inode number | A device's number may change at a reboot |
| The inode number alone | A file system gives a freed number out again at once, so a copy into a folder that was just emptied can get the old one |
| **The inode number and the birth time** | Chosen. Where a file system has no birth times, the JDK gives the time of the last change, and the inode number still tells most copies |
| Refuse to start on any copy | Moving one node to another disk would need a command, though the others bring it up to date |
| A copy counts as a blank disk | Two copies beside an intact third would then wait. That is within the promise today, and `dunlin chaos` does it on three nodes |
| **Copies and blank disks wait once they are a majority and at least three** | Chosen. Two of three cannot have gone on without the third, since a join and an input both need three |
| An option of `dunlin node` to accept a copy | It would stay in a service's command line. So it is a command, as the order to found is |

A copy counts as an original once its node is ready, which needs a majority that the copies did not make by themselves.
The mark `running` tells a copy of a running node from one of a stopped node. A crashed node's folder has it too, so that takes `--force`.

## Tests

`OldFoldersTest.threeKnownCopiesWaitForTheMembersThatCameLater` decided two rosters with one number without the rule in `Quorum`. `CopiedFoldersTest` does it all on node processes.

## What is left

A snapshot of a block device or a virtual machine keeps inode numbers and birth times. So does a copy over the present files. Three of those are still the same as a power cut, to any system.
Snapshots of different moments cannot be told either, if all fall within one epoch. A shard whose snapshot lacks a write has the very disks of a shard to which that write was never sent, and no other node has a record of it.
A node that refused those disks would refuse every power cut. To record each write on all shards before its answer would tell, but is one log for the whole cluster, and snapshots of one moment would still lose the write.
A folder that was copied before its first start under format 7 has no mark.
On a file system whose inode numbers change from one mount to the next, a cold start needs `accept-copy`. None was tried.
