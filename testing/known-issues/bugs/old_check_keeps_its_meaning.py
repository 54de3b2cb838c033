"""After the upgrade from format 4, a CHECK must mean what its text means today."""

import signal

from rig import expect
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
    stored = cluster.must("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c'")
    answer = cluster.insist("INSERT INTO t VALUES (6, 3)")
    expect(answer.error != "23514", f"a row that meets the check gets 23514. The two checks are {stored}")
    assert not answer.error
