"""The table must equal PostgreSQL's, or its source must tell of trouble."""

from rig import expect, until

ROWS = "SELECT id FROM t ORDER BY id"


def test(cluster, kafka, debezium):
    cluster.found()
    debezium.postgres.must(
        "CREATE TABLE t (id INT PRIMARY KEY) PARTITION BY LIST (id)",
        "CREATE TABLE t_rest PARTITION OF t DEFAULT",
        "INSERT INTO t VALUES (2)",
    )
    debezium.start("t")
    debezium.follow("t", "id INT PRIMARY KEY")
    cluster.must("ALTER SOURCE t_in SET (accept_table = 'true')")
    assert until(lambda: debezium.agrees(ROWS) and not kafka.is_flagged("t"), 60)
    debezium.postgres.must(
        "CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1); INSERT INTO t VALUES (1); DROP TABLE t_1",
        "INSERT INTO t VALUES (99)",
    )
    assert until(lambda: cluster.must("SELECT 1 FROM t WHERE id = 99"), 60)
    expect(debezium.agrees(ROWS) or kafka.is_flagged("t"), f"{cluster.must(ROWS)}, for {debezium.postgres.must(ROWS)}")
