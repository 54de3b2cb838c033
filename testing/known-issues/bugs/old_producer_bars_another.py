"""A producer of format 4 had hex digits and a slash before another's name. That other's new write must be saved."""

import signal

from rig import expect
from rig.releases import released_launcher


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("5bce8da")
    cluster.found()
    cluster.must("CREATE TABLE t (n INT)", "SET write_id = '20270107143000/orders:1'; INSERT INTO t VALUES (1)")
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    assert not cluster.insist("SET write_id = 'others:1'; INSERT INTO t VALUES (2)").error
    answer = cluster.ask("SET write_id = 'orders:1'; INSERT INTO t VALUES (3)")
    expect(not answer.error, f"the new write gets {answer}")
