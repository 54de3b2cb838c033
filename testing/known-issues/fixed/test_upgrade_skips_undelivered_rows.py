"""A row comes and goes while a webhook is slow, just before the stop for an upgrade. It must be sent, or stall the sink."""

import time

import pytest
from rig import expect, until
from scenes.old import old_launcher
from scenes.surroundings import Webhook

STATE = "SELECT state, coalesce(last_error, '') FROM dunlin.sinks"
BRIEF_ROW = ("INSERT INTO t VALUES (2)", "TABLE v", "DELETE FROM t WHERE id = 2", "TABLE v")


def start(cluster, *options):
    """Gives the webhook, and a function that upgrades and says whether the sink then stalls."""
    current, cluster.launcher = cluster.launcher, old_launcher()
    cluster.found(3, *options)
    hook = Webhook(cluster)
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '2 seconds')",
        "CREATE TABLE other (id INT)",
        "CREATE MATERIALIZED VIEW v AS SELECT id FROM t",
        f"CREATE SINK pager FROM v WITH (url = '{hook.url}', snapshot = 'false')",
    )
    assert until(lambda: cluster.must(STATE)[0][0] == "running", 30)

    def stalls_after_upgrade(outage_seconds=0):
        cluster.kill(0, 1, 2)
        time.sleep(outage_seconds)
        hook.answers.set()
        cluster.launcher = current
        cluster.start(0, 1, 2)

        def has_snapshot():
            return any(request["snapshot"] for request in list(hook.requests))

        assert until(lambda: has_snapshot() or "accept_gap" in cluster.must(STATE)[0][1], 90)
        return not has_snapshot()

    return hook, stalls_after_upgrade


def hold_up(cluster, hook, at="NULL"):
    hook.answers.clear()
    cluster.must(f"INSERT INTO t VALUES (1, {at})")
    assert until(hook.changes, 30)


def ids(hook):
    return [change["id"] for change in hook.changes()]


def test_in_the_log(cluster):
    """The last of several rows is after the last checkpoint."""
    hook, stalls_after_upgrade = start(cluster)
    hold_up(cluster, hook)
    for row in range(10, 15):
        cluster.must(f"INSERT INTO t VALUES ({row})", "TABLE v", f"DELETE FROM t WHERE id = {row}")
    expect(stalls_after_upgrade() or 14 in ids(hook), f"the webhook got only {ids(hook)}")
    cluster.must("ALTER SINK pager SET (accept_gap = 'true')", "INSERT INTO t VALUES (3)")
    assert until(lambda: 3 in ids(hook), 60)


def test_after_an_expiry(cluster):
    """A row expires, and is written again."""
    hook, stalls_after_upgrade = start(cluster)
    hold_up(cluster, hook, "now()")
    assert until(lambda: not cluster.must("INSERT INTO other VALUES (1)", "TABLE v"), 20)
    cluster.must("INSERT INTO t VALUES (1)")
    expect(
        stalls_after_upgrade() or any(change["_cause"] == "expiry" for change in hook.changes()),
        f"the webhook got only {hook.changes()}",
    )


def test_long_before_the_gap(cluster):
    """The row is in a checkpoint. Many versions with no change of the view follow, which the sink must pass."""
    hook, stalls_after_upgrade = start(cluster)
    hold_up(cluster, hook)
    cluster.must(*BRIEF_ROW)
    end = time.monotonic() + 12
    while time.monotonic() < end:
        cluster.must("INSERT INTO other VALUES (1)", "TABLE v")
    expect(stalls_after_upgrade() or 2 in ids(hook), f"the webhook got only {ids(hook)}")


@pytest.mark.parametrize("outage_seconds", [0, 75])
def test_control(cluster, outage_seconds):
    """A sink that has delivered all goes on, also if the outage outlasts the kept changes."""
    _, stalls_after_upgrade = start(cluster, "--keep-changes", "1m")
    cluster.must(*BRIEF_ROW, "INSERT INTO t VALUES (4)")
    time.sleep(15)
    assert not stalls_after_upgrade(outage_seconds)
