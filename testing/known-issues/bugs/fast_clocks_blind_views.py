"""Most clocks once ran 12 hours ahead. Once they are right, a view of the last hour must have a new row, or fail (NW2)."""

from rig import expect, until
from scenes.surroundings import RECENT, run_once_with_fast_clocks


def run(cluster, *fast):
    run_once_with_fast_clocks(cluster, 12 * 3600, *fast)
    cluster.must("INSERT INTO pay VALUES (1, now())")
    assert cluster.must(RECENT) == [(1,)]
    is_right = until(lambda: (answer := cluster.insist("TABLE recent")).rows or answer.error, 15)
    times = cluster.must("SELECT now()::text, version_time()::text")
    expect(is_right, f"the view is empty, and its query has a row. now() and version_time() are {times}")


def test(cluster):
    run(cluster, 0, 1)


def test_control(cluster):
    run(cluster, 0)
