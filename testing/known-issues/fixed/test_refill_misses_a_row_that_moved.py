"""A refill finds rows by their ctid. A row whose own column is set meanwhile must still get its new values."""

from rig import expect, until
from scenes.pair import Pair

QUERIES = ("SELECT id, n FROM t ORDER BY 1", "SELECT id, n FROM copy ORDER BY 1")


def run(cluster, end):
    pair = Pair(cluster)
    pair.postgres.must("CREATE TABLE copy (id int PRIMARY KEY, n int, note text)")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 1)")
    pair.start_sink("t")
    assert until(lambda: pair.agree(*QUERIES), 30)
    pair.postgres.must("ALTER TABLE copy ADD extra int")
    other = pair.connect()
    other.must("BEGIN", "UPDATE copy SET note = 'seen'")
    cluster.must("BEGIN; ALTER TABLE t ADD extra INT; UPDATE t SET n = 2; COMMIT")
    assert until(lambda: pair.postgres.must("SELECT 1 FROM pg_locks WHERE NOT granted"), 30)
    other.must(end)
    expect(until(lambda: pair.agree(*QUERIES), 15), pair.report("k", *QUERIES))


def test(cluster):
    run(cluster, "COMMIT")


def test_control(cluster):
    run(cluster, "ROLLBACK")
