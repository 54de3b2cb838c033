"""The founding leaves out one of three founders, and another then loses its folder. The three must serve."""

import re
import shutil
import time

import pytest
from rig import expect, until

TRIES = 8


def is_one_left_out(cluster):
    """Founds by turns, and kills node 2 just after roster 2."""

    starts = [len(cluster.log(node)) if cluster.data(node).exists() else 0 for node in range(3)]

    def logs():
        return "".join(cluster.log(node)[start:] for node, start in enumerate(starts))

    for node in range(3):
        shutil.rmtree(cluster.data(node), ignore_errors=True)
    cluster.is_ordered = False
    cluster.start(0, 1, 2)
    assert until((cluster.data(1) / "identity").exists, 90, 0.002)
    cluster.pause(1)
    until(lambda: logs().count("roster 1:") >= 2, 60)
    time.sleep(4)
    cluster.pause(0)
    time.sleep(1)
    cluster.resume(1)
    until(lambda: logs().count("roster 1:") >= 3, 60)
    time.sleep(1)
    cluster.resume(0)
    seats = until(lambda: re.search(r"roster 2: (\d) of 3", logs()), 30, 0.002)
    cluster.kill(2)
    return seats and seats[1] == "2" and "roster 3:" not in logs()


@pytest.mark.race
def test(cluster):
    for _ in range(TRIES):
        if is_one_left_out(cluster):
            break
        cluster.kill(0, 1)
    else:
        pytest.skip("the founding left nobody out")
    shutil.rmtree(cluster.data(2))
    cluster.start(2)
    expect(until(cluster.is_whole, 120, 1), "all three run, and the cluster is not whole after 120 s")
