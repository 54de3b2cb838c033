"""A joiner's copies wait for room, and all four nodes restart. The joiner must not fill its disk."""

import time

import pytest
from rig.disks import SmallDisk


@pytest.mark.race
def test(cluster):
    SmallDisk(cluster, 3, 60)
    cluster.found(3, heap="384m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, p TEXT)")
    cluster.load("t", "i, " + " || ".join(f"md5((i * 32 + {k})::text)" for k in range(32)), 150_000, 2_000)
    time.sleep(10)
    cluster.start(3)
    time.sleep(20)
    assert cluster.must("SELECT sum(shards_copying) > 0 FROM dunlin.nodes") == [(True,)]
    cluster.kill(0, 1, 2, 3)
    cluster.start(0, 1, 2, 3)
    cluster.expect_all_live("the restart", seconds=60)
