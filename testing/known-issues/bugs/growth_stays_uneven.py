"""Three machines with one node each get a second node each. The nodes' counts of shards must come to differ by one."""

import time

import pytest
from rig import expect, until


@pytest.mark.race
def test(cluster):
    def counts():
        return [count for (count,) in cluster.must("SELECT count(*) FROM dunlin.shards GROUP BY owner")]

    cluster.own_options = {node: ("--machine", f"m{node % 3}") for node in range(6)}
    cluster.found(3, "--shards-per-node", "8", heap="200m")
    for node in (3, 4, 5):
        cluster.start(node)
        cluster.await_whole()
        time.sleep(10)
    is_even = until(lambda: max(owned := counts()) - min(owned) <= 1, 90)
    expect(is_even, f"90 s after the last join, the nodes own {counts()} shards")
