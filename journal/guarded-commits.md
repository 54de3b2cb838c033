# Guarded commits

A transaction that copies values and drops their old place must not lose what others save meanwhile. [The protocol](../docs/internals/commits.md#definitions) checks at `COMMIT` that nobody has written the table since it was read.

| what else was considered | why not |
|---|---|
| Lock the table from the fill on, as PostgreSQL does | An idle client would stop all input, and a lock must outlast failovers |
| Read the table again at `COMMIT` | A write can land between that read and the decision |
| Guard every commit that writes a table and drops a column | An unrelated drop would never commit on a busy table. So only columns that were read count |
| Have shards refuse any value for a dropped column | Java writers are promised to carry on through a plain drop, and some writes bring stored values back |
| Give each write the catalog's version | Every kind of logged write would change. A write already has its width, so one hidden column does the same |

None of these was built. A rename is not guarded, since it loses no value.
