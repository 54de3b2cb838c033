"""Snapshots of running nodes' volumes are of different moments. A later write is kept without an earlier one."""

from rig.disks import back_up, roll_back_volumes

NODES = range(5)
KEYS = 20


def test(cluster):
    cluster.found(len(NODES), "--epoch-millis", "4000", heap="200m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    early = next(iter(cluster.groups().values()))
    session = cluster.session()
    session.must("TABLE t")
    first_version = session.must("INSERT INTO t VALUES (-1) RETURNING _version")
    back_up(cluster, *early)
    session.must(*(f"INSERT INTO t VALUES ({key})" for key in range(KEYS)))
    back_up(cluster, *set(NODES) - set(early))
    are_of_one_epoch = session.must("INSERT INTO t VALUES (-2) RETURNING _version") == first_version
    cluster.kill(*NODES)
    roll_back_volumes(cluster, *NODES)
    cluster.start(*NODES)
    answer = cluster.insist("TABLE t")
    if answer.error:
        # The later snapshots show that the earlier ones lack an epoch, so their shard waits.
        assert answer.error == "57P03" and not are_of_one_epoch
    else:
        keys = {key for (key,) in answer.rows}
        assert {-1} <= keys <= {-1, *range(KEYS)}
        assert min(set(range(KEYS)) - keys) < max(keys)
