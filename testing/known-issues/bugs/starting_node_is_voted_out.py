"""A founder gets no CPU for some seconds while it opens its shards. It is alive, and must not be voted out."""

import time

import pytest
from rig import expect, until


@pytest.mark.race
def test(cluster):
    cluster.founders = 4
    cluster.start(0, 1, 2, 3)
    assert until(lambda: "4 of 4 members up" in cluster.log(3), 180, pause=0.05)
    cluster.pause(3)
    time.sleep(8)
    cluster.resume(3)
    cluster.await_whole()
    expect(f"{cluster.address(3)} is down" not in cluster.log(0), "it was voted out, and came back")
