"""A day that format 7 has dropped comes back in part after a restore, if the retention was lengthened before the backup."""

import os
import time

from rig import until
from rig.cluster import Cluster
from rig.releases import released_launcher

DAYS = "SELECT day::text, count FROM daily ORDER BY 1"


def run(cluster, retention):
    folder, backup = cluster.folder / "old", cluster.folder / "backup"
    folder.mkdir()
    with Cluster(os.environ.get("DUNLIN_RELEASE") or released_launcher("5074c773"), folder, cluster.port + 50) as old:
        old.found()
        # Now is about noon of these days, so the horizon falls into the middle of one.
        shift = old.must("SELECT extract(hour FROM now())::int - 12")[0][0]
        old.must(
            "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '30 days')",
            "INSERT INTO t SELECT i, now() - i * INTERVAL '5 min' FROM generate_series(1, 3000) i",
            f"CREATE MATERIALIZED VIEW daily AS SELECT date_bin('1 day', at, TIMESTAMPTZ '2000-01-01 {shift % 24}:00') AS day, count(*) FROM t GROUP BY 1",
            "ALTER TABLE t SET (retention = '7 days')",
        )
        assert until(lambda: old.must("SELECT count(*) FROM t")[0][0] < 2017, 60)
        old.must(f"ALTER TABLE t SET (retention = '{retention}')")
        time.sleep(3)
        before = old.must(DAYS)
        assert before[0][1] == 288
        assert old.command("backup", "--connect", old.address(0), "--to", backup).returncode == 0
    cluster.found()
    assert cluster.command("restore", "--connect", cluster.address(0), "--from", backup).returncode == 0
    time.sleep(3)
    return before, cluster.must(DAYS)


def test(cluster):
    before, [(_, count), *later] = run(cluster, "30 days")
    assert later == before and 0 < count < 288


def test_with_the_same_retention(cluster):
    before, after = run(cluster, "7 days")
    assert after == before
