"""A table refers to itself ON DELETE SET NULL. One version deletes two rows that are each other's boss."""

from rig import expect, until
from scenes.pair import Pair

COPY = "SELECT id, boss FROM copy ORDER BY 1"


def start(pair, more="", user="postgres"):
    login = f"database = '127.0.0.1:{pair.port}/postgres', database_username = '{user}'"
    pair.cluster.must(f"CREATE SINK k FROM t WITH ({login}, database_table = 'copy'{more})")


def expect_equal(pair, there=COPY):
    expect(until(lambda: pair.agree("TABLE t ORDER BY 1", there), 20), f"the sink shows {pair.state('k')}")


def run(cluster, user):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE copy (id int PRIMARY KEY, boss int REFERENCES copy ON DELETE SET NULL, own serial)",
        "CREATE USER plain",
        "GRANT ALL ON SCHEMA public TO plain",
        "GRANT ALL ON copy, copy_own_seq TO plain",
        "REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC",
    )
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, boss INT)", "INSERT INTO t VALUES (1, 2), (2, 1), (3, NULL)")
    start(pair, user=user)
    expect_equal(pair)
    cluster.must("DELETE FROM t WHERE id < 3")
    expect_equal(pair)


def test_user_has_no_temporary_tables(cluster):
    run(cluster, "plain")


def test_control(cluster):
    run(cluster, "postgres")
