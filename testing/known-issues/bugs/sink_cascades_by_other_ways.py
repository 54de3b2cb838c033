"""A delete of a sink must not cascade from a value that stays, or to a row that stays."""

from rig import expect, until
from scenes.pair import Pair

COPY = "TABLE copy ORDER BY 1"


def start(pair, more="", user="postgres"):
    login = f"database = '127.0.0.1:{pair.port}/postgres', database_username = '{user}'"
    pair.cluster.must(f"CREATE SINK k FROM t WITH ({login}, database_table = 'copy'{more})")


def expect_equal(pair, there=COPY):
    expect(until(lambda: pair.agree("TABLE t ORDER BY 1", there), 20), f"the sink shows {pair.state('k')}")


def test_cascade_returns_through_another_table(cluster):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE copy (id int PRIMARY KEY, team int)",
        "CREATE TABLE teams (id int PRIMARY KEY, lead int REFERENCES copy ON DELETE CASCADE)",
        "ALTER TABLE copy ADD FOREIGN KEY (team) REFERENCES teams ON DELETE SET NULL",
    )
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, team INT)", "INSERT INTO t VALUES (1, NULL)")
    start(pair)
    expect_equal(pair)
    pair.postgres.must("INSERT INTO teams VALUES (7, 1)")
    cluster.must("INSERT INTO t VALUES (2, 7)")
    expect_equal(pair)
    cluster.must("DELETE FROM t WHERE id = 1")
    pair.expect_equal_or_stalled("k", "TABLE t ORDER BY 1", COPY)


def rekey(cluster, *before):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE copy (id int PRIMARY KEY, email text UNIQUE)",
        "CREATE TABLE mails (email text REFERENCES copy (email) ON DELETE CASCADE)",
    )
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, email TEXT)", "INSERT INTO t VALUES (1, 'a')")
    start(pair)
    expect_equal(pair)
    pair.postgres.must("INSERT INTO mails VALUES ('a')", *before)
    cluster.must("BEGIN; DELETE FROM t; INSERT INTO t VALUES (2, 'a'); COMMIT")
    expect_equal(pair)
    expect(pair.postgres.must("TABLE mails"), "the email has stayed, but its mails are gone")


def test_refill_ignores_the_referred_column(cluster):
    rekey(cluster, "VACUUM FULL copy")


def test_control(cluster):
    rekey(cluster)
