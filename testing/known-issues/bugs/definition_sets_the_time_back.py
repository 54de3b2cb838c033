"""The time of versions never falls, also at a definition after most clocks once ran a year ahead (NW2)."""

from rig import expect
from scenes.surroundings import RECENT, run_once_with_fast_clocks


def run(cluster, *fast):
    run_once_with_fast_clocks(cluster, 365 * 86400, *fast)
    before = cluster.must("SELECT version_time()")
    cluster.must(f"CREATE MATERIALIZED VIEW again AS {RECENT}")
    after = cluster.must("SELECT version_time()")
    expect(after >= before, f"the time went from {before} to {after}")


def test(cluster):
    run(cluster, 0, 1)


def test_control(cluster):
    run(cluster, 0)
