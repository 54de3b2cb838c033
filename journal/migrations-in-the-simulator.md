# Migrations in the simulator

The simulator's seeds had no migrations. `--migrating` now widens, renames, adds and drops the columns of one table under four views, with every kind of fault. Its writes have values that only the new types hold.

The first version joined the table with itself. It passed 40 seeds with [the bug of shared joins](bugs/join-keeps-a-columns-old-type.md) put back, since such a join is never shared. With a join to a second table, 25 of 40 seeds fail with that bug, and none without it.

It has no subscribers and no sessions, so it does not cover what the session's side of a commit does. `SerialDefinitionsTest` and `OvertakenStatementsTest` do.
