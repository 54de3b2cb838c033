"""The volumes of one shard's replicas get snapshots before a row of writes, and the others after it, all in one epoch."""

import pytest
from rig import expect
from rig.disks import back_up, roll_back_volumes

NODES = range(5)
KEYS = 20


@pytest.fixture
def last_position(cluster):
    """Leaves the cluster restored from those snapshots."""
    cluster.found(len(NODES), "--epoch-millis", "4000", heap="200m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    # The first skip of versions doubts more of them than later ones do.
    cluster.kill(*NODES)
    cluster.start(*NODES)
    cluster.await_whole()
    early = next(iter(cluster.groups().values()))
    session = cluster.session()
    session.must("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE t", "FETCH 1 FROM c", "SELECT * FROM t")
    session.must("INSERT INTO t VALUES (-1)")
    back_up(cluster, *early)
    positions = [session.must(f"INSERT INTO t VALUES ({key}) RETURNING _version") for key in range(KEYS)]
    back_up(cluster, *set(NODES) - set(early))
    cluster.kill(*NODES)
    roll_back_volumes(cluster, *NODES)
    cluster.start(*NODES)
    return positions[-1][0][0]


def kept_keys(cluster):
    """Empty if the cluster refuses these snapshots."""
    return [key for (key,) in cluster.insist("SELECT id FROM t WHERE id >= 0 ORDER BY id").rows]


@pytest.mark.race
def test_no_write_is_kept_without_the_earlier_ones(cluster, last_position):
    keys = kept_keys(cluster)
    expect(keys == list(range(len(keys))), f"of keys that were saved one by one, it has {keys}")


@pytest.mark.race
def test_a_subscriber_that_has_lost_writes_cannot_resume(cluster, last_position):
    count = len(kept_keys(cluster))
    answer = cluster.ask(f"DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE t AFTER {last_position}; FETCH 1 FROM c")
    expect(answer.error or count == KEYS, f"AFTER a version that had {KEYS} keys, and now has {count}, is taken")
