"""A fault gives a good request only class 53, 57P03, 40003 or a lost connection (G16), which clients know to retry.

Here a guest is paused for two seconds while its client's COMMIT backfills a view.
"""

import time

import pytest
import scenes.guests
from rig import expect, spawn, until

REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id % 7 AS k, max(id * {}) AS n FROM t GROUP BY 1"
BUILDING = "SELECT count(*) FROM dunlin.queries WHERE state = 'building'"


def pause_in_a_backfill(cluster, statement, tries):
    scenes.guests.found(cluster, 4, "--nodes-per-shard", "3", "--build-slices", "100")
    (replicas,) = cluster.groups().values()
    (guest,) = set(range(4)) - set(replicas)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", REPLACE.format(1))
    cluster.load("t", "i", 20_000, 20_000)
    for factor in range(2, 2 + tries):
        pending = spawn(cluster.ask, statement.format(factor), guest, seconds=120)
        assert until(lambda: cluster.ask(BUILDING, replicas[0]).rows == [(1,)], 30, pause=0.02)
        cluster.pause(guest)
        time.sleep(2)
        cluster.resume(guest)
        answer = pending.result()
        expect(not answer.error or answer.is_of_a_fault, f"nobody canceled it, and it gave {answer}")
        scenes.guests.await_whole(cluster)
        assert until(lambda: cluster.ask(BUILDING).rows == [(0,)], 60)


@pytest.mark.race
def test(cluster):
    pause_in_a_backfill(cluster, f"BEGIN; {REPLACE}; COMMIT", tries=6)


def test_control(cluster):
    """The statement is sent alone."""
    pause_in_a_backfill(cluster, REPLACE, tries=3)
