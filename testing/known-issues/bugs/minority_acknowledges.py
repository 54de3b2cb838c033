"""Four of seven nodes stop answering. The other three, which hold one shard, must then acknowledge no new write."""

import time

import pytest
from rig import expect, spawn

KEYS = 40


@pytest.mark.race
def test(cluster):
    cluster.found(7, "--shards-per-node", "1", heap="200m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    for turn in range(4):
        minority = list(cluster.groups().values())[turn]
        majority = set(range(7)) - set(minority)
        sessions = [cluster.session(minority[0]) for _ in range(KEYS)]
        sessions[0].must(f"INSERT INTO t VALUES ({-1 - turn})")
        time.sleep(0.01)
        cluster.pause(*majority)
        time.sleep(0.01)
        writes = [spawn(each.ask, f"INSERT INTO t VALUES ({key})") for key, each in enumerate(sessions, turn * KEYS)]
        saved = sum(not write.result().error for write in writes)
        expect(not saved, f"three of seven nodes acknowledged {saved} of {KEYS} writes")
        cluster.resume(*majority)
        cluster.await_whole()
