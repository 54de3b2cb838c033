"""The table refers to itself and has row security that hides nothing. Two rows with no children swap a unique value."""

from rig import expect, until
from scenes.pair import Pair

QUERIES = ("SELECT id, code, parent, rank FROM t ORDER BY 1", "SELECT id, code, parent, rank FROM copy ORDER BY 1")


def run(cluster, security):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE copy (id int PRIMARY KEY, code text UNIQUE, parent text, rank int UNIQUE)",
        "ALTER TABLE copy ADD FOREIGN KEY (parent) REFERENCES copy (code) ON DELETE CASCADE",
    )
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, code TEXT, parent TEXT, rank INT)",
        "INSERT INTO t VALUES (1, 'a', NULL, 1), (2, 'b', NULL, 2), (3, 'c', 'a', 3), (4, 'd', 'b', 4)",
    )
    pair.postgres.must(
        "CREATE USER plain",
        "GRANT ALL ON SCHEMA public TO plain",
        "GRANT ALL ON copy TO plain",
        "CREATE POLICY p ON copy USING (true)",
        f"ALTER TABLE copy {security} ROW LEVEL SECURITY",
    )
    cluster.must(pair.sink("t").replace("username = 'postgres'", "username = 'plain'"))
    assert until(lambda: pair.agree(*QUERIES), 30)
    cluster.must("UPDATE t SET rank = 7 - rank WHERE id > 2")
    expect(until(lambda: pair.agree(*QUERIES), 15), pair.report("k", *QUERIES))


def test(cluster):
    run(cluster, "ENABLE")


def test_control(cluster):
    run(cluster, "DISABLE")
