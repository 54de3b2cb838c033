"""After an upgrade, AFTER must take the version of the last write that was acknowledged before it."""

import pytest
from rig import expect
from rig.releases import released_launcher


@pytest.mark.race
def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("89464723")
    cluster.found(3, "--epoch-millis", "4000")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    session = cluster.session()
    session.must("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE t", "FETCH 1 FROM c")
    [(version,)] = session.must("INSERT INTO t VALUES (1) RETURNING _version")
    cluster.kill(0, 1, 2)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    assert cluster.must("TABLE t") == [(1,)]
    answer = cluster.insist(f"DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE t AFTER {version}; FETCH 1 FROM c")
    expect(answer.error != "72000", f"it gives {answer}")
    assert not answer.error
