"""A CHECK of format 4 keeps the meaning that its text had then."""

import signal

from rig.releases import released_launcher


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("5bce8da")
    cluster.start(0, 1, 2)
    cluster.must("CREATE TABLE t (a INT, b INT, CHECK ((~a & b) >= 0))")
    cluster.must("CREATE TABLE other (a INT, b INT, CHECK (~(a & b) >= 0))")
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = current
    cluster.found()
    assert cluster.must("SELECT ~6 & 3") == [(1,)]
    assert cluster.insist("INSERT INTO other VALUES (6, 3)").error == "23514"
    assert cluster.insist("INSERT INTO t VALUES (6, 3)").error == "23514"
