"""A relation has no key. Another table refers to a unique column of the copy, which is NULL in several rows."""

from rig import expect, until
from scenes.pair import Pair

COPY = "TABLE copy ORDER BY 1"


def start(pair, more="", user="postgres"):
    login = f"database = '127.0.0.1:{pair.port}/postgres', database_username = '{user}'"
    pair.cluster.must(f"CREATE SINK k FROM t WITH ({login}, database_table = 'copy'{more})")


def expect_equal(pair, there=COPY):
    expect(until(lambda: pair.agree("TABLE t ORDER BY 1", there), 20), f"the sink shows {pair.state('k')}")


def run(cluster, code, identity):
    pair = Pair(cluster)
    pair.postgres.must(
        f"CREATE TABLE copy (own serial, id int, code int UNIQUE, PRIMARY KEY ({identity}))",
        "CREATE INDEX ON copy (id)",
        "CREATE TABLE uses (code int REFERENCES copy (code) ON DELETE CASCADE)",
        "CREATE TABLE notes (alert int REFERENCES copy, written_for int)",
    )
    cluster.must("CREATE TABLE t (id INT, code INT)", f"INSERT INTO t SELECT i, {code} FROM generate_series(1, 8) i")
    start(pair, ", key = 'id'")
    there = "SELECT id, code FROM copy ORDER BY 1"
    expect_equal(pair, there)
    for number in (20, 10, 15):
        cluster.must(f"INSERT INTO t SELECT i, {code} FROM (VALUES ({number})) v (i)")
        expect_equal(pair, there)
    pair.postgres.must(f"INSERT INTO notes SELECT {identity}, id FROM copy", "VACUUM FULL copy")
    cluster.must("INSERT INTO t VALUES (30, 30)")
    expect_equal(pair, there)
    wrong = pair.postgres.must(
        f"SELECT written_for, id FROM notes JOIN copy ON alert = {identity} AND id <> written_for"
    )
    expect(not wrong, f"no row has changed, but these notes have passed from one row to another: {wrong}")


def test_notes_move(cluster):
    run(cluster, "NULL::int", "own")


def test_stalls_for_good(cluster):
    run(cluster, "NULL::int", "id")


def test_control(cluster):
    run(cluster, "i", "own")
