"""The table refers to itself ON UPDATE CASCADE. One version renames a parent, and gives its code to a new row."""

from rig import until
from scenes.pair import Pair


def run(cluster, user):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE copy (id int PRIMARY KEY, code text UNIQUE, parent text REFERENCES copy (code) ON UPDATE CASCADE)",
        "CREATE USER plain",
        "GRANT ALL ON SCHEMA public TO plain",
        "GRANT ALL ON copy TO plain",
        "REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC",
    )
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, code TEXT, parent TEXT)",
        "INSERT INTO t VALUES (1, 'a', NULL), (2, 'b', 'a')",
    )
    cluster.must(pair.sink("t").replace("username = 'postgres'", f"username = '{user}'"))
    assert until(lambda: pair.agree("TABLE t ORDER BY 1", "TABLE copy ORDER BY 1"), 30)
    cluster.must("BEGIN; UPDATE t SET code = 'old' WHERE id = 1; INSERT INTO t VALUES (3, 'a', NULL); COMMIT")
    pair.expect_equal_or_stalled("k", "TABLE t ORDER BY 1", "TABLE copy ORDER BY 1")


def test(cluster):
    run(cluster, "plain")


def test_control(cluster):
    run(cluster, "postgres")
