"""A view that format 4 has suspended must still have its last rows after the upgrade."""

import signal

from rig import expect, until
from rig.releases import released_launcher

VIEW = "CREATE MATERIALIZED VIEW v AS SELECT a.id FROM t a JOIN t b USING (k) WHERE a.id + b.id < 0"
LAST_ROWS = "SET read_mode = 'latest'; SELECT id, _version FROM v"


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("5bce8da")
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, k INT)", "INSERT INTO t VALUES (-1, 7)", VIEW)
    cluster.must("INSERT INTO t SELECT i, 1 FROM generate_series(1, 6000) i")
    assert until(lambda: cluster.must("SELECT 1 FROM dunlin.queries WHERE state = 'suspended'"), 60)
    before = cluster.must(LAST_ROWS)
    assert len(before) == 1
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    cluster.await_whole()
    answer = cluster.insist(LAST_ROWS)
    expect(answer.error != "55000", f"the view gives {answer}")
    assert answer.rows == before
