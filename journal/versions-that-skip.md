# Versions that skip

## The problem

A cluster that is put back from stopped copies has the same disks and messages as one that restarts. After a restart `AFTER` must go on, and after a restore it must fail for versions that were lost.
`AFTER`, `Last-Event-ID`, `min_version` and a sink's bookmark carry one number and nothing else.

## Options

| option | outcome |
|---|---|
| A token of the history beside each version | Not built. Every released client sends the bare number, and would stay wrong |
| A command that tells the cluster that it was restored | Not built. An operator who forgets it gets wrong answers |
| Notice a restore by the files' inode numbers | Not built. A snapshot of a volume keeps them, and the versions would still have to skip |
| Let the epochs themselves skip | Not built. The log, the barriers, the checkpoints and the handshake all rest on consecutive epochs |
| Map epochs to versions at the gateway, and log each skip | Built, as `Numbering` |

## How it works

The roster already marks each vote that had to trust restarted members, each salvage and each fork of the logs. After any of these, the first shard's owner logs `Renumber`, and no gateway serves until it governs.
The next version is the time in microseconds, which is past all of a lost history: that began earlier, and made fewer than one version in each microsecond. If the clock is not past the present version, the gap is random.

A skip starts with the epoch after its notice. Starting it where the cluster resumed would be tighter, but a subscriber on a node that stayed up gets those epochs before the notice, and could then not resume.
After a forced removal, the epochs from the fork up to the notice may have lost inputs. The first try renumbered them, and `FaultCasesTest` failed: the logs keep what they have of those epochs, so a view that began in one, or an acknowledged write,
got a second version. They now keep their versions, and are marked as in doubt, so that `AFTER` one of them fails. That refuses a subscriber who got such a version after the removal too, since the number cannot tell. The simulator allows that one refusal.

Catalogs and shards count in epochs. The dates in writes' names are versions, so shards map their epochs to compare them.

## What it leaves

- The few epochs between a restart and its notice have the same versions in both histories. If both began with a restart of this release, no client's write is in them, but an expiry could differ.
- An independent tester (a model) showed two cases in which writes are in them. In one, the earlier release went on from the backup. So the first skip now marks those epochs as in doubt.
- In the other, the copies were of running nodes. Those are the same disks as after a power cut, where a subscriber that has just been given such a version must be able to resume. So that stays, among the limits of such copies.
- A cluster that is founded anew starts at version 1 again. Skipping there too would give every cluster versions of 16 digits.
