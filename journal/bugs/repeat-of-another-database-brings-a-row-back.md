# A repeat of another database's insert brings a deleted row back

**Found by** the author (a model) of [the rules for Debezium](../debezium-refusals.md#other-databases-need-a-revision-column), and reproduced by an independent tester (a model). **It is open.**

**How it shows.** MySQL's connector sends an insert and its delete, is killed, and sends both again. Between the two repeats, the table and its views have the row. They end right.

**Cause.** A database may use a deleted key again with any revision, so its rows beat tombstones. Only PostgreSQL's repeats are recognised, by their place in the WAL.

**It could be told.** A repeat has the same position in its block `source` as its first sending, and a new insert has another. None of these was built:

| option | why not |
|---|---|
| Let the tombstone win | A key that starts again at revision 1 would be lost for good |
| Stall at a row that meets a tombstone | Every kill of the connector and every reused key would stall |
| Search the topic for an equal event whenever commit times step back | MySQL's may step back in ordinary traffic, and stand still for a second, within which a repeat would be missed |
| Compare each database's own positions, such as `file`, `pos` and `row` | This is the right fix. It needs that database in the tests, since a position that is misread skips a true event, which is worse than today |

**Test.** `repeat_brings_a_deleted_row_back`, with events that the test writes itself. Its control is the way to avoid it.
