"""After most clocks once ran a year ahead, a definition starts the time of views anew. Versions still rise."""

from scenes.surroundings import RECENT, run_once_with_fast_clocks


def test(cluster):
    run_once_with_fast_clocks(cluster, 365 * 86400, 0, 1)
    state = "SELECT version_time(), max(_version) FROM pay"
    cluster.must("INSERT INTO pay VALUES (-1, now() - INTERVAL '1 minute')")
    [(time_before, version_before)] = cluster.must(state)
    cluster.must(f"CREATE MATERIALIZED VIEW again AS {RECENT}")
    [(time, version)] = cluster.must(state)
    assert time < time_before and version > version_before
    assert cluster.must("TABLE again") == cluster.must(RECENT)
