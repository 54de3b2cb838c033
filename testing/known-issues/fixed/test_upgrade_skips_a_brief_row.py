"""A row comes and goes while an upgrade rebuilds a view. Its sinks must stall, and idle ones must go on."""

import pytest
from rig import expect, until
from scenes.old import old_launcher
from scenes.surroundings import Webhook

RECENT = "at > now() - interval '1 second'"


def run(kafka, *writes, condition="true"):
    """Gives the sinks that needed their operator."""
    cluster = kafka.cluster
    current, cluster.launcher = cluster.launcher, old_launcher()
    cluster.found()
    hook = Webhook(cluster)
    kafka.create("alerts")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ DEFAULT '2100-01-01')")
    cluster.load("t", "i + 10", 300_000, step=30_000)
    cluster.must(
        "CREATE MATERIALIZED VIEW hashed AS SELECT id, at, md5(id::text) FROM t",
        f"CREATE MATERIALIZED VIEW v AS SELECT id FROM hashed WHERE id < 5 AND {condition}",
        f"CREATE SINK pager FROM v WITH (url = '{hook.url}', snapshot = 'false')",
        f"CREATE SINK topic FROM v WITH (brokers = '{kafka.address}', topic = 'alerts', snapshot = 'false')",
    )
    assert until(lambda: cluster.must("SELECT state FROM dunlin.sinks") == [("running",)] * 2, 60)
    cluster.kill(0, 1, 2)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    cluster.must("SELECT 1 FROM t WHERE id = 1", *writes)
    accepted = set()

    def has_snapshots():
        for (sink,) in cluster.must("SELECT name FROM dunlin.sinks WHERE last_error LIKE '%accept_gap%'"):
            if sink not in accepted:
                accepted.add(sink)
                cluster.must(f"ALTER SINK {sink} SET (accept_gap = 'true')")
        return hook.requests and len(cluster.must("SELECT 1 FROM dunlin.sinks WHERE last_version > 1e12")) == 2

    assert until(has_snapshots, 120)
    cluster.must("INSERT INTO t VALUES (3)")
    assert until(lambda: kafka.ids_in("alerts") == [3] and hook.changes(), 60)
    assert [request["snapshot"] for request in hook.requests].count(True) == 1
    return accepted


def test(kafka):
    stalled = run(kafka, "INSERT INTO t VALUES (1)", "SELECT 1 FROM t WHERE id = 1", "DELETE FROM t WHERE id = 1")
    expect(stalled == {"pager", "topic"}, f"only {stalled} stalled")


def test_time_takes_a_written_row_away(kafka):
    stalled = run(kafka, "INSERT INTO t VALUES (1, now())", condition=RECENT)
    expect(stalled == {"pager", "topic"}, f"only {stalled} stalled")


@pytest.mark.parametrize("condition", ["true", RECENT])
def test_control(kafka, condition):
    assert not run(kafka, condition=condition)
