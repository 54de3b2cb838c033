# A subscription misses a restore of its database

**Found by** reading the code.

**How it showed.** The database was put back to a copy of its files, and written until its WAL had passed the saved position. The subscription ran on, with rows that the database had lost, and without those that it had gained.

**Cause.** Such a copy has the same system identifier, timeline and slot. Only a WAL that was still too short gave it away.

**Fix.** The position now has the last transaction's place, id and commit time. Before it follows the slot, a reader reads it from the confirmed position to the saved one (`SlotHistory`).
The restored slot was confirmed before the copy was made, so both histories agree up to there. The rest must end with the saved transaction, or be empty if that is older.
A restore after which the published tables have had the same transactions passes, and rightly so.

| other option | why not |
|---|---|
| Stall if the slot has gone back | It also does after a crash, since PostgreSQL saves it only now and then |
| Check only if the server's start time is new | A snapshot of a virtual machine's memory keeps that |
| Never confirm the last transaction, and expect it again | That holds the WAL while only other tables are written |
| Write a mark with `pg_logical_emit_message` | The subscription would write to the customer's WAL |

**Tests.** `SubscriptionTest.aDatabaseThatIsRestoredFromItsFilesStallsIt`, with a row that is lost, one that is gained, and both.

**Cost.** A reader whose slot is behind its position takes a second replication connection for a moment, and PostgreSQL decodes the WAL from the slot's `restart_lsn` twice.
