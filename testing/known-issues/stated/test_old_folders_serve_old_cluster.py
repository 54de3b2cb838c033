"""Three of seven nodes get their old volumes back. They serve the old cluster only until a later member reaches them."""

from rig import until
from rig.disks import back_up, roll_back_volumes

FOUNDERS = (0, 1, 2)


def test(cluster):
    cluster.found(heap="200m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.kill(*FOUNDERS)
    back_up(cluster, *FOUNDERS)
    cluster.start(*range(7))
    cluster.await_whole()
    cluster.must("INSERT INTO t VALUES (2)")
    cluster.kill(*range(7))
    roll_back_volumes(cluster, *FOUNDERS)
    cluster.start(*FOUNDERS)
    assert cluster.must("SELECT count(*) FROM t") == [(1,)]
    cluster.start(3, 4, 5, 6)
    assert until(lambda: all("another branch" in cluster.log(node) for node in FOUNDERS), 90)
    assert cluster.ask("SELECT count(*) FROM t", seconds=20).error
