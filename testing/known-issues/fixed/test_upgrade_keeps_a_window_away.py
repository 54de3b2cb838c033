"""A window that 5074c773 has dropped must not come back with a part of its total (RT1)."""

import time

import pytest
from rig import expect, until
from scenes.old import old_launcher
from scenes.restores import back_up, new_cluster, restore


@pytest.mark.parametrize("is_restored", [False, True])
def test(cluster, is_restored):
    launcher, cluster.launcher = cluster.launcher, old_launcher()
    cluster.found(3, "--shards-per-node", "1")
    origin = cluster.must("SELECT (now() - interval '12 hours')::text")[0][0]
    for table, step, window, _kept in [("pay", "1 hour", "1 day", "30 days"), ("taps", "0.5 s", "12 s", "300 seconds")]:
        cluster.must(
            f"CREATE TABLE {table} (id INT PRIMARY KEY, at TIMESTAMPTZ)",
            f"INSERT INTO {table} SELECT i, now() - (i + 0.5) * interval '{step}' FROM generate_series(0, 900) i",
            f"CREATE MATERIALIZED VIEW of_{table} AS SELECT date_bin('{window}', at, timestamptz '{origin}'), count(*) FROM {table} GROUP BY 1",
        )
    totals = "TABLE of_pay UNION ALL TABLE of_taps"
    whole = set(cluster.must(totals))
    cluster.must("ALTER TABLE pay SET (event_time = 'at', retention = '30 days')")
    cluster.must("ALTER TABLE taps SET (event_time = 'at', retention = '300 seconds')")
    assert until(lambda: cluster.must("SELECT count(*) < 760 FROM pay")[0][0], 60)
    time.sleep(3)
    place = is_restored and back_up(cluster)
    cluster.kill(0, 1, 2)
    cluster.launcher = launcher
    time.sleep(12)
    if is_restored:
        cluster = new_cluster(cluster)
        restore(cluster, place, "--expire")
    else:
        cluster.start(0, 1, 2)
        cluster.await_whole()
    for _ in range(50):
        now = set(cluster.must(totals))
        expect(len(now) > 35 and now <= whole, f"windows with a part of their total: {now - whole}")
        time.sleep(0.3)
    assert cluster.must("SELECT retention_horizon('taps') > now() - interval '320 seconds'") == [(True,)]
