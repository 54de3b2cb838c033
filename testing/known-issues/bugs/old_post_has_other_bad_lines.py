"""A named POST that had a bad line under format 4 must count once, also if that line is good by now."""

import signal

from rig import expect
from rig.releases import released_launcher

POST = ("/v1/tables/notes/rows", '{"n": 1}\n{"n": 2, "later": 2}\n')
NAME = {"Idempotency-Key": "till:1"}


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("5bce8da")
    cluster.found()
    cluster.must("CREATE TABLE notes (n INT)")
    cluster.http(*POST, headers=NAME)
    assert cluster.must("TABLE notes") == [(1,)]
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    cluster.await_whole()
    cluster.must("ALTER TABLE notes ADD later INT")
    cluster.http(*POST, headers=NAME)
    [(count,)] = cluster.must("SELECT count(*) FROM notes WHERE n = 1")
    expect(count == 1, f"the good row is there {count} times")
