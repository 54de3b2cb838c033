"""A table refers to itself ON DELETE SET NULL. One version deletes a parent, and moves or deletes its child."""

from rig import expect, until
from scenes.pair import Pair

COPY = "TABLE copy ORDER BY 1"


def start(pair, more="", user="postgres"):
    login = f"database = '127.0.0.1:{pair.port}/postgres', database_username = '{user}'"
    pair.cluster.must(f"CREATE SINK k FROM t WITH ({login}, database_table = 'copy'{more})")


def expect_equal(pair, there=COPY):
    expect(until(lambda: pair.agree("TABLE t ORDER BY 1", there), 20), f"the sink shows {pair.state('k')}")


def run(cluster, change, user="postgres"):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE copy (id int PRIMARY KEY, desk int UNIQUE, boss int REFERENCES copy ON DELETE SET NULL)",
        "CREATE USER plain",
        "GRANT ALL ON SCHEMA public TO plain",
        "GRANT ALL ON copy TO plain",
        "REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC",
    )
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, desk INT, boss INT)",
        "INSERT INTO t SELECT i, i, CASE WHEN i BETWEEN 11 AND 20 THEN i - 10 END FROM generate_series(1, 30) i",
    )
    start(pair, user=user)
    expect_equal(pair)
    cluster.must(f"BEGIN; {change}; COMMIT")
    expect_equal(pair)


def test_successor_takes_the_desk(cluster):
    leave = "UPDATE t SET boss = NULL WHERE boss <= 10; DELETE FROM t WHERE id <= 10"
    run(cluster, f"{leave}; INSERT INTO t VALUES (40, 1, NULL)")


def test_user_has_no_temporary_tables(cluster):
    run(cluster, "DELETE FROM t WHERE id <= 20", "plain")


def test_control(cluster):
    run(cluster, "DELETE FROM t WHERE id > 20; INSERT INTO t VALUES (40, 21, NULL)", "plain")
