"""The table must end equal to PostgreSQL's, or its source must tell of trouble, even if its key is a decimal."""

from rig import expect, until

ROWS = "SELECT id FROM t ORDER BY id"


def run(cluster, kafka, debezium, columns):
    cluster.found()
    debezium.postgres.must(
        f"CREATE TABLE t ({columns}) PARTITION BY LIST (id)",
        "CREATE TABLE t_rest PARTITION OF t DEFAULT",
        "INSERT INTO t VALUES (2)",
    )
    debezium.start("t")
    debezium.follow("t", columns)
    cluster.must("ALTER SOURCE t_in SET (accept_table = 'true')")
    assert until(lambda: debezium.agrees(ROWS) and not kafka.is_flagged("t"), 60)
    debezium.postgres.must(
        "CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1); INSERT INTO t VALUES (1); DROP TABLE t_1",
        "INSERT INTO t VALUES (99)",
    )
    assert until(lambda: cluster.must("SELECT 1 FROM t WHERE id = 99"), 60)
    is_right = until(lambda: debezium.agrees(ROWS) or kafka.is_flagged("t"), 90)
    expect(is_right, f"{cluster.must(ROWS)}, for {debezium.postgres.must(ROWS)}")


def test(cluster, kafka, debezium):
    run(cluster, kafka, debezium, "id NUMERIC(9, 2) PRIMARY KEY")


def test_control(cluster, kafka, debezium):
    run(cluster, kafka, debezium, "id INT PRIMARY KEY")
