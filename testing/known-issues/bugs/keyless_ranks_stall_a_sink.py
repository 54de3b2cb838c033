"""Rows with no key shift a unique value. Another table's row refers to one of them."""

from rig import expect, until
from scenes.pair import Pair

COPY = "TABLE copy ORDER BY 1"


def start(pair, more="", user="postgres"):
    login = f"database = '127.0.0.1:{pair.port}/postgres', database_username = '{user}'"
    pair.cluster.must(f"CREATE SINK k FROM t WITH ({login}, database_table = 'copy'{more})")


def expect_equal(pair, there=COPY):
    expect(until(lambda: pair.agree("TABLE t ORDER BY 1", there), 20), f"the sink shows {pair.state('k')}")


def run(cluster, deferrable):
    pair = Pair(cluster)
    pair.postgres.must(
        f"CREATE TABLE copy (id int PRIMARY KEY, rank int UNIQUE {deferrable})",
        "CREATE TABLE notes (id int REFERENCES copy ON DELETE CASCADE)",
    )
    cluster.must("CREATE TABLE t (id INT, rank INT)", "INSERT INTO t SELECT i, i FROM generate_series(1, 20) i")
    start(pair, ", key = 'id'")
    expect_equal(pair)
    pair.postgres.must("INSERT INTO notes VALUES (5)")
    cluster.must("UPDATE t SET rank = rank + 1")
    expect_equal(pair)
    expect(pair.postgres.must("TABLE notes"), "the note is gone")


def test(cluster):
    run(cluster, "")


def test_control(cluster):
    run(cluster, "DEFERRABLE")
