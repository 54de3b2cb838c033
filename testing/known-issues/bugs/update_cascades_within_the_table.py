"""The table refers to itself ON UPDATE CASCADE. One version renames a parent, and gives its code to a new row."""

from rig import until
from scenes.pair import Pair


def run(cluster, action):
    pair = Pair(cluster)
    pair.postgres.must(
        f"CREATE TABLE copy (id int PRIMARY KEY, code text UNIQUE, parent text REFERENCES copy (code) {action})"
    )
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, code TEXT, parent TEXT)",
        "INSERT INTO t VALUES (1, 'a', NULL), (2, 'b', 'a')",
    )
    pair.start_sink("t")
    assert until(lambda: pair.agree("TABLE t ORDER BY 1", "TABLE copy ORDER BY 1"), 30)
    cluster.must("BEGIN; UPDATE t SET code = 'old' WHERE id = 1; INSERT INTO t VALUES (3, 'a', NULL); COMMIT")
    pair.expect_equal_or_stalled("k", "TABLE t ORDER BY 1", "TABLE copy ORDER BY 1")


def test(cluster):
    run(cluster, "ON UPDATE CASCADE")


def test_control(cluster):
    run(cluster, "")
