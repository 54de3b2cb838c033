# Hand-overs kept a replay from ending

**Found by** a run on 120 real nodes, whose hosts took up to 60% of some machines.

**How it showed.** After a kill of six nodes there was no new version for over 50 s. For three minutes, owners logged that "nobody keeps" what they lack of the same few epochs, and each such line began a routing term.

**Cause.** One killed owner had no running spare, so its shard replayed from the checkpoint, in a new term. That load made other owners look slow, and they handed over, about one in each roster. There were two faults then:

- Only the owners that began a term can send its old epochs again. A spare that is promoted during the replay cannot, so the replay began anew, and made more owners slow.
- A promoted spare called all rows before the term's first live epoch gone, even those that its operators had yet to make and would have sent.

**Fix.** A spare is ready for a planned move only once it or its owner has finished the term's first live epoch. It waits two minutes at most, and not at all for an owner that is stopping. A promoted spare calls an operator's rows gone only in epochs that it had finished.

**Test.** `NeedlessTermTest` has one for each. The run on real nodes was not repeated with this fix.

**Later.** A promoted spare [sends the old epochs too](../deaths-and-returns.md), and a move waits for a spare that runs.
