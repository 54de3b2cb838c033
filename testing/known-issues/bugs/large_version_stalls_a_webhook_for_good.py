"""A webhook takes bodies of up to 1 MiB, and one UPDATE changes more than that. Later changes must still reach it."""

from rig import expect, until
from scenes.surroundings import Webhook


def run(cluster, rows):
    cluster.found()
    hook = Webhook(cluster)
    hook.bytes_max = 1 << 20
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, state TEXT)")
    cluster.load("pay", "i, 'paid'", rows, step=1000)
    cluster.must(f"CREATE SINK pager FROM pay WITH (url = '{hook.url}', snapshot = 'false')")
    state = "SELECT state, last_error FROM dunlin.sinks"
    assert until(lambda: cluster.must(state)[0][0] == "running", 30)
    cluster.must("UPDATE pay SET state = 'held'", "INSERT INTO pay VALUES (-1, 'later')")
    has_come = until(lambda: any(change["id"] == -1 for change in hook.changes()), 45)
    expect(has_come, f"after {len(hook.refused)} tries with the same size, the sink shows {cluster.must(state)}")


def test(cluster):
    run(cluster, 15_000)


def test_control(cluster):
    run(cluster, 5_000)
