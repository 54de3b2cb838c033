"""Expiry of narrow rows must not suspend a subscribed view that joins them to wide ones (R2)."""

from contextlib import closing

import psycopg2
import pytest
from rig import expect, spawn, until
from scenes.old import old_launcher

ROWS = 4_500
VIEWS = {
    "join": "SELECT e.id, e.at, d.body FROM events e JOIN docs d ON d.id = e.doc",
    "window": "SELECT date_trunc('day', at) AS day, e.id, max(body) FROM events e JOIN docs d ON d.id = e.doc GROUP BY 1, 2",
}


class Seen:
    """Takes the rows of a COPY."""

    rows = 0

    def write(self, _):
        self.rows += 1


def follow(cluster, seen):
    with closing(cluster.session()) as session:
        try:
            session.link.cursor().copy_expert("COPY (SUBSCRIBE wide WITHOUT SNAPSHOT) TO STDOUT", seen)
        except psycopg2.Error as error:
            return f"{error.pgcode} {error}"


def run(cluster, view, is_followed=True):
    cluster.found(3, "--shards-per-node", "1")
    cluster.must(
        "CREATE TABLE docs (id INT PRIMARY KEY, body TEXT)",
        "CREATE TABLE events (id INT PRIMARY KEY, doc INT, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '60 days')",
        f"CREATE MATERIALIZED VIEW wide AS {VIEWS[view]}",
    )
    cluster.load("docs", "i, repeat(md5(i::text), 2000)", 50, 50)
    cluster.load("events", "i, i % 50, now() - interval '40 days' + i * interval '1 second'", ROWS, 50)
    if is_followed:
        end = spawn(follow, cluster, seen := Seen())
        assert until(lambda: seen.rows > 2, 60)
    assert not cluster.stopped()
    cluster.ask("ALTER TABLE events SET (retention = '30 days')")

    def has_expired():
        return cluster.ask("SELECT count(*) FROM events", seconds=10).rows == [(0,)]

    exits = []
    while len(exits) < 3:
        assert until(lambda: cluster.stopped() or has_expired(), 60) or exits, "nothing expired"
        until(lambda: len(cluster.stopped()) == 3, 5)
        if not cluster.stopped():
            break
        exits.append(cluster.stopped())
        cluster.start(*exits[-1])
    expect(not exits, f"nodes stopped in {len(exits)} of at most 3 starts, with these exit codes: {exits}")
    ending = is_followed and end.done() and end.result()
    expect(not ending, f"the subscription ended: {ending}")


@pytest.mark.parametrize("view", VIEWS)
def test(cluster, view):
    run(cluster, view)


def test_control(cluster):
    run(cluster, "join", is_followed=False)


def test_on_5074c773(cluster):
    cluster.launcher = old_launcher()
    run(cluster, "join")
