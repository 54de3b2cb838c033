"""Notes refer to a sink's table ON DELETE CASCADE. An update of a row with no key must not delete them."""

from rig import expect, until
from scenes.pair import Pair

COPY = "SELECT id, n FROM copy"


def run(cluster, identity):
    pair = Pair(cluster)
    pair.postgres.must(
        f"CREATE TABLE copy (own serial, id int, n int, PRIMARY KEY ({identity}))",
        "CREATE INDEX ON copy (id)",
        "CREATE TABLE notes (alert int REFERENCES copy ON DELETE CASCADE)",
    )
    cluster.must("CREATE TABLE t (id INT, n INT)", "INSERT INTO t VALUES (1, 0)")
    cluster.must(pair.sink("t").removesuffix(")") + ", key = 'id')")
    assert until(lambda: pair.agree("TABLE t", COPY), 30)
    pair.postgres.must("INSERT INTO notes VALUES (1)")
    cluster.must("UPDATE t SET n = 1")
    assert until(lambda: pair.agree("TABLE t", COPY), 30)
    expect(pair.postgres.must("TABLE notes") == [(1,)], "the note is gone")


def test(cluster):
    run(cluster, "own")


def test_control(cluster):
    run(cluster, "id")
