"""A row that the database has deleted must leave the table."""

from rig import expect, until

ROWS = "SELECT id, code::text FROM t ORDER BY id"


def test(cluster, kafka, debezium):
    cluster.found()
    debezium.postgres.must(
        "CREATE TABLE t (id INT PRIMARY KEY, code TEXT)",
        "INSERT INTO t VALUES (9, '9')",
        "ALTER TABLE t REPLICA IDENTITY FULL",
    )
    debezium.start("t")
    debezium.follow("t", "id INT PRIMARY KEY, code TEXT")
    assert until(lambda: debezium.agrees(ROWS), 60)
    debezium.postgres.must(
        "INSERT INTO t VALUES (1, 'a'); ALTER TABLE t ALTER code TYPE TEXT USING upper(code);"
        " DELETE FROM t WHERE id = 1",
        "INSERT INTO t VALUES (99, '99')",
    )
    assert until(lambda: cluster.must("SELECT 1 FROM t WHERE id = 99"), 60)
    expect(debezium.agrees(ROWS), f"{cluster.must(ROWS)}, for {debezium.postgres.must(ROWS)}")
