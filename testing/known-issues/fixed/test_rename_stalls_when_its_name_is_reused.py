"""A parent is renamed with its children, and later versions give its old code to another parent. The sink stalls."""

from rig import expect, until
from scenes.pair import Pair

QUERIES = ("SELECT id, code, parent, rank FROM t ORDER BY 1", "SELECT id, code, parent, rank FROM copy ORDER BY 1")
RENAME = "BEGIN; UPDATE t SET code = 'x' WHERE code = 'a'; UPDATE t SET parent = 'x' WHERE parent = 'a'; COMMIT"
NEW_PARENT = ("INSERT INTO t VALUES (9, 'a', NULL, 9)", "UPDATE t SET parent = 'a' WHERE id = 4")
SECOND_RENAME = "BEGIN; UPDATE t SET code = 'a' WHERE code = 'b'; UPDATE t SET parent = 'a' WHERE parent = 'b'; COMMIT"


def run(cluster, *versions):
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
    # The lock only makes sure that all versions are there before the sink has delivered the first.
    holder = pair.connect()
    holder.must("BEGIN", "LOCK TABLE copy IN SHARE MODE")
    cluster.must(*versions)
    holder.must("COMMIT")
    expect(until(lambda: pair.agree(*QUERIES), 15), pair.report("k", *QUERIES))


def test(cluster):
    run(cluster, RENAME, *NEW_PARENT)


def test_second_rename(cluster):
    run(cluster, RENAME, SECOND_RENAME)


def test_control(cluster):
    run(cluster, RENAME, *(version.replace("'a'", "'n'") for version in NEW_PARENT))
