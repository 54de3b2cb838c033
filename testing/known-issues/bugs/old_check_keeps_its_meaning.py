"""After the upgrade from format 4, a CHECK must mean what its text means today."""

import signal

from rig import expect
from rig.releases import released_launcher


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("5bce8da")
    cluster.start(0, 1, 2)
    cluster.must("CREATE TABLE t (a INT, b INT, CHECK ((~a & b) >= 0))")
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = current
    cluster.found()
    assert cluster.must("SELECT ~6 & 3") == [(1,)]
    answer = cluster.insist("INSERT INTO t VALUES (6, 3)")
    expect(answer.error != "23514", f"a row that meets the check gets {answer}")
    assert not answer.error
