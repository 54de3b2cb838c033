"""A row comes and goes while a webhook is slow, just before the stop for an upgrade. It must be sent, or stall the sink."""

from rig import expect, until
from scenes.old import old_launcher
from scenes.surroundings import Webhook


def run(cluster, first_launcher):
    current, cluster.launcher = cluster.launcher, first_launcher
    cluster.found()
    hook = Webhook(cluster)
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY)",
        "CREATE MATERIALIZED VIEW v AS SELECT id FROM t",
        f"CREATE SINK pager FROM v WITH (url = '{hook.url}', snapshot = 'false')",
    )
    state = "SELECT state, coalesce(last_error, '') FROM dunlin.sinks"
    assert until(lambda: cluster.must(state)[0][0] == "running", 30)
    hook.answers.clear()
    cluster.must("INSERT INTO t VALUES (1)")
    assert until(hook.changes, 30)
    cluster.must("INSERT INTO t VALUES (2)", "TABLE v", "DELETE FROM t WHERE id = 2", "INSERT INTO t VALUES (3)")
    cluster.kill(0, 1, 2)
    hook.answers.set()
    cluster.launcher = current
    cluster.start(0, 1, 2)

    def ids():
        return [change["id"] for change in hook.changes()]

    assert until(lambda: 3 in ids() or "accept_gap" in cluster.must(state)[0][1], 60)
    expect(2 in ids() or 3 not in ids(), f"the webhook got only {ids()}")


def test(cluster):
    run(cluster, old_launcher())


def test_control(cluster):
    run(cluster, cluster.launcher)
