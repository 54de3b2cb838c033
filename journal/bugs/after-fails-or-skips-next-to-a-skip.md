# `AFTER` a version just before a skip fails, or skips changes

**Found by** the simulator, whose subscriber had to be excused, and by an independent tester (a model) of backups.

**How it showed.** After `remove-node --force` or `salvage`, a subscriber was given a version, and got `72000` when it resumed after it, though nothing was lost.
After a restore of copies of running nodes, `AFTER` one of the first few lost versions was taken, and the subscriber kept rows that the cluster had lost.

**Cause.** The epochs between a start and its [skip](../versions-that-skip.md) have the same numbers in a lost history, and both histories gave them to subscribers. Such a number was always refused after a forced removal, and always taken otherwise.

**Fix.** No subscriber is left at a version in doubt. It gets that version's changes, and the next `progress` row is of a sure one. So whoever names a version in doubt has it from a lost history.
Reads pass those versions too, unless they are stale. A node that stayed up takes no feed until the skip governs, and its subscribers fetch what they missed.

That made it safe to doubt after every cold start. The doubt begins past the last epoch that had closed everywhere, has an input in some log, or began a query version, since clients may know of those.

| option | outcome |
|---|---|
| Doubt every epoch that was open at a cold start | Not built. The position of the last acknowledged write could not be resumed from after a plain power cut |
| Give those epochs new versions, and keep the old numbers as positions | Not built. A write would show at another version than its answer named, after most crashes under load |
| Doubt only what some intact log had closed | Not built. After a salvage no log is known to be intact |

**Tests.** `LostVersionsTest`, of which two failed before. The third holds the position of the last write before a crash. The simulator's subscriber has lost its excuse, and still compares every version.
Its other subscriber at first took a version in doubt as part of the next, and failed four seeds with `--expiring`.

**Cost.** One more number in the handshake. A version in doubt that has changes gets no `progress` row of its own. After a forced removal or the upgrade, `AFTER` the position of a write from the last epoch is still refused, and [must be](upgrade-refuses-a-retry-or-a-resume.md#why-the-last-version-cannot-be-taken).

**Left.** See [what no fix can reach](../versions-that-skip.md#what-no-fix-can-reach).
