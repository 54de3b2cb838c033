"""The retry of a POST that format 4 had forgotten counts again, if its bad line has become good."""

import signal

from rig import until
from rig.releases import released_launcher

POST = ("/v1/tables/notes/rows", '{"n": 1}\n{"n": 2, "later": 2}\n')
NAME = {"Idempotency-Key": "till:1"}
WIDE_ANSWER = "INSERT INTO filler SELECT i, i || repeat('x', 20000) FROM generate_series(1, 100) i"
OVERWRITE = " ON CONFLICT (id) DO UPDATE SET text = excluded.text RETURNING text"


def is_forgotten(cluster):
    """Format 4 keeps its outcomes in a part of the heap, with the rows that they returned."""
    cluster.insist(WIDE_ANSWER + OVERWRITE)
    return "72000" in str(cluster.http(*POST, headers=NAME))


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("5bce8da")
    cluster.found()
    cluster.must("CREATE TABLE notes (n INT)", "CREATE TABLE filler (id INT PRIMARY KEY, text TEXT)")
    assert until(lambda: is_forgotten(cluster), 120)
    assert cluster.must("TABLE notes") == [(1,)]
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    cluster.await_whole()
    cluster.must("ALTER TABLE notes ADD later INT")
    cluster.http(*POST, headers=NAME)
    assert cluster.must("SELECT count(*) FROM notes WHERE n = 1") == [(2,)]
