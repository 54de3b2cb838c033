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
got a second version. They now keep their versions, and are marked as in doubt, so that `AFTER` one of them fails. [No subscriber is left at one](bugs/after-fails-or-skips-next-to-a-skip.md).

Catalogs and shards count in epochs. The dates in writes' names are versions, so shards map their epochs to compare them.

## What no fix can reach

A write is acknowledged at position p, and the power fails before that epoch has closed everywhere. After the start, p is the first version that holds the write, and `AFTER p` must resume.
Copies of the running folders, made at that moment, are the same disks, while the cluster went on to put more writes into p. Its subscribers send the same `AFTER p`, and must be refused. So that one version is taken, or two if some logs had closed p.
The known issue `running_copies_lack_a_write` shows it.

## What it leaves

- A start that fails again before its notice is logged has closed an epoch or two, which the next start cannot tell from older ones. That is known only from reading.
- An independent tester (a model) had the earlier release go on from a backup. So the first skip doubts every epoch that was open at the start.
- A cluster that is founded anew starts at version 1 again. Skipping there too would give every cluster versions of 16 digits.
