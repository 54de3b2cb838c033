"""Snapshots of running nodes' volumes are of different moments. They have what was saved before the first of them."""

from rig.disks import back_up, roll_back_volumes

NODES = range(5)
KEYS = 20


def test(cluster):
    cluster.found(len(NODES), "--epoch-millis", "4000", heap="200m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    early = next(iter(cluster.groups().values()))
    session = cluster.session()
    session.must("INSERT INTO t VALUES (-1)")
    back_up(cluster, *early)
    session.must(*(f"INSERT INTO t VALUES ({key})" for key in range(KEYS)))
    back_up(cluster, *set(NODES) - set(early))
    cluster.kill(*NODES)
    roll_back_volumes(cluster, *NODES)
    cluster.start(*NODES)
    keys = {key for (key,) in cluster.must("TABLE t")}
    assert {-1} <= keys <= {-1, *range(KEYS)}
