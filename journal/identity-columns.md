# Serial and identity columns

**Problem.** An ORM's model has an integer key that the database numbers. There is no master node to count. Only the chosen option was built, and no speed was measured.

| option | |
|---|---|
| Numbers from the time and the node | They do not fit an `INTEGER`, and tests that expect 1, 2, 3 fail |
| Each node takes a block through the catalog | Fast, but a later row can get a lower number, and each block is a definition that every node applies |
| **A counter row in a hidden table, added to once for each statement** | One more write before the statement's own. It needs no new protocol, and checkpoints and backups have it as they have any row |

A statement is bound with a stand-in, as for `gen_random_uuid()`. A named write logs its numbers with its name, so a repeat brings the same keys to the same shards.
A `RESTART` starts a new counter row, so it is a change of the catalog alone, and rolls back with its transaction.

## Left to do

- Concurrent statements of one node could share an addition.
- The counter row of a dropped table stays.
- `nextval`, `setval`, `CREATE SEQUENCE`, and adding such a column to a table that exists.
- A source cannot number its rows: a record that is read again must get the same key.
