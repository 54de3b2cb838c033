"""Nobody writes during an upgrade, but old rows expire that are in no view. An idle sink must go on by itself."""

import time

import pytest
from rig import expect, until
from scenes.old import old_launcher
from scenes.surroundings import Webhook


def run(cluster, query):
    current, cluster.launcher = cluster.launcher, old_launcher()
    cluster.found()
    hook = Webhook(cluster)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '1 hour')")
    cluster.load("t", "i, now() - interval '3590 seconds' + i * interval '10 milliseconds'", 300_000, step=30_000)
    cluster.must(
        "CREATE MATERIALIZED VIEW hashed AS SELECT id, md5(id::text) FROM t WHERE id > 50000",
        f"CREATE MATERIALIZED VIEW v AS {query}",
        f"CREATE SINK pager FROM v WITH (url = '{hook.url}', snapshot = 'false')",
    )
    time.sleep(5)
    assert until(lambda: cluster.must("SELECT state FROM dunlin.sinks") == [("running",)], 60)
    cluster.kill(0, 1, 2)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    stalled = "SELECT last_error FROM dunlin.sinks WHERE last_error LIKE '%accept_gap%'"
    assert until(lambda: hook.requests or cluster.must(stalled), 120)
    expect(hook.requests, f"the sink shows {cluster.must(stalled)}")


@pytest.mark.race
def test(cluster):
    run(cluster, "SELECT count(*) FROM hashed WHERE id > 299990")


def test_control(cluster):
    run(cluster, "SELECT id FROM hashed WHERE id > 299990")
