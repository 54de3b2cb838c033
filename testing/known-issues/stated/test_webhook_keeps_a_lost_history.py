"""All volumes go back to their snapshots. A webhook's copy loses the lost row only if accept-copy is run."""

import pytest
from rig import until
from rig.disks import back_up, roll_back_volumes
from scenes.surroundings import Webhook

NODES = (0, 1, 2)


def ids_in(hook):
    ids = set()
    for request in list(hook.requests):
        ids = (set() if request["snapshot"] else ids) | {change["id"] for change in request["changes"]}
    return ids


@pytest.mark.parametrize("is_accepted", [False, True])
def test(cluster, is_accepted):
    cluster.found()
    hook = Webhook(cluster)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", f"CREATE SINK mirror FROM t WITH (url = '{hook.url}')")
    assert until(lambda: cluster.must("SELECT 1 FROM dunlin.sinks WHERE last_version > 0"), 30)
    cluster.must("INSERT INTO t VALUES (1)", "TABLE t")
    cluster.kill(*NODES)
    back_up(cluster, *NODES)
    cluster.start(*NODES)
    cluster.must("INSERT INTO t VALUES (2)")
    assert until(lambda: 2 in ids_in(hook), 60)
    cluster.kill(*NODES)
    roll_back_volumes(cluster, *NODES)
    for node in NODES if is_accepted else ():
        accepted = cluster.command("accept-copy", "--dir", cluster.data(node), "--force")
        assert not accepted.returncode, accepted.stdout
    cluster.start(*NODES)
    cluster.must("INSERT INTO t VALUES (3)")
    assert until(lambda: 3 in ids_in(hook), 60)
    assert ids_in(hook) == ({1, 3} if is_accepted else {1, 2, 3})
