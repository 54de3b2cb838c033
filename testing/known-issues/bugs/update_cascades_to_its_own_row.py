"""A row is renamed and put under a new row that takes its old code. ON UPDATE CASCADE makes it its own parent."""

from rig import expect, until
from scenes.pair import Pair

QUERIES = ("SELECT id, code, parent, rank FROM t ORDER BY 1", "SELECT id, code, parent, rank FROM copy ORDER BY 1")


def run(cluster, code):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE copy (id int PRIMARY KEY, code text UNIQUE, parent text, rank int UNIQUE)",
        "ALTER TABLE copy ADD FOREIGN KEY (parent) REFERENCES copy (code) ON UPDATE CASCADE",
    )
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, code TEXT, parent TEXT, rank INT)",
        "INSERT INTO t VALUES (1, 'a', NULL, 1), (2, 'b', NULL, 2), (3, 'c', 'a', 3), (4, 'd', 'b', 4)",
    )
    pair.start_sink("t")
    assert until(lambda: pair.agree(*QUERIES), 30)
    cluster.must(
        f"BEGIN; UPDATE t SET code = 'old', parent = '{code}' WHERE code = 'c';"
        f" INSERT INTO t VALUES (9, '{code}', 'a', 9); COMMIT"
    )
    is_equal = until(lambda: pair.agree(*QUERIES), 15)
    expect(is_equal or pair.is_stalled("k"), pair.report("k", *QUERIES))


def test(cluster):
    run(cluster, "c")


def test_control(cluster):
    run(cluster, "n")
