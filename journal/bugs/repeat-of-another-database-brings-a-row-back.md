# A repeat of another database's insert brings a deleted row back

**Found by** the author (a model) of [the rules for Debezium](../debezium-refusals.md#other-databases-need-a-revision-column), and reproduced by an independent tester (a model).

**How it showed.** MySQL's connector sent an insert and its delete, was killed, and sent both again. Between the two repeats, the table and its views had the row. They ended right.

**Cause.** A database may use a deleted key again with any revision, so its rows beat tombstones. Only PostgreSQL's repeats were recognised, by their place in the WAL.
While fixing it we found that none were recognised in a topic of over 32 partitions, PostgreSQL's included: that work was skipped along with the work of keeping transactions whole.

**Fix.** `LogPlace` reads the other databases' places, for any number of partitions. As for PostgreSQL, a place that steps back only raises the suspicion, and the proof is an equal event with the same place and time earlier in the topic.
So a place that is put in the wrong order costs a search, and skips nothing. Events with no place that we can read are refused.

| option | why not |
|---|---|
| Let the tombstone win | A key that starts again at revision 1 would be lost for good |
| Stall at a row that meets a tombstone | Every kill of the connector and every reused key would stall |
| Search the topic when a row meets a tombstone | A repeat of a key's earlier life also beats the row that it has now, where there is no tombstone |
| Search whenever commit times step back | MySQL's have whole seconds unless it uses GTIDs, so a repeat within one would be missed |
| Count MySQL's `row` as part of the place | It starts again with each statement. If two statements shared a `pos`, a true event could look like a step back |

**Limit.** After a failover to a MySQL replica, the same change has another file and position. Its repeat is then applied, and only the revision column holds it back.

**Test.** `DebeziumRepeatsTest`. One case has the records of Debezium 3.7.1 for MySQL 8.4.2, through a real kill. With GTIDs on, the repeats had the same places and times too.
The other databases' events are written by the test, from their connectors' field names.
