"""One of five is away until it loses its vote. Two others die together, and it returns. The three must serve."""

import time

from rig import expect


def test(cluster):
    cluster.found(5, heap="200m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    cluster.pause(4)
    time.sleep(140)
    assert "has no vote" in cluster.log(0)
    cluster.kill(2, 3)
    cluster.resume(4)
    answer = cluster.insist("INSERT INTO t VALUES (1)", seconds=40)
    expect(not answer.error, f"with three of five running, a write gets {answer}")
