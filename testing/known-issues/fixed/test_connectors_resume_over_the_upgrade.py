"""Sources and sinks are busy while a cluster of 0.8 is killed, and started with this release. Each row passes once."""

import json
import operator
import os
import time

from rig import spawn, until
from rig.releases import released_launcher
from scenes.feed import Feed
from scenes.pair import Pair
from scenes.surroundings import Webhook

AUDIT = (
    "CREATE TABLE audit (op TEXT, id INT)",
    "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS "
    "$$ BEGIN INSERT INTO audit VALUES (TG_OP, coalesce(NEW.id, OLD.id)); RETURN NULL; END $$",
    "CREATE TRIGGER noted AFTER INSERT OR UPDATE OR DELETE ON copy FOR EACH ROW EXECUTE FUNCTION note()",
)


class Orders:
    """Inserts 0, 1 and so on into PostgreSQL until it is stopped."""

    def __init__(self, pair: Pair) -> None:
        self.count, self.goes_on = 0, True
        pair.cluster.callback(setattr, self, "goes_on", False)
        self.run = spawn(self._insert, pair)

    def _insert(self, pair: Pair) -> None:
        session = pair.connect()
        while self.goes_on:
            session.must(f"INSERT INTO orders VALUES ({self.count})")
            self.count += 1
            time.sleep(0.01)

    def stop(self) -> int:
        self.goes_on = False
        self.run.result()
        return self.count


def test_no_gap_no_repeat_and_no_new_snapshot(cluster, kafka):
    current = cluster.launcher
    cluster.launcher = os.environ.get("DUNLIN_OLD") or released_launcher("5a00cb2b")
    pair, hook = Pair(cluster, heap="384m"), Webhook(cluster)
    kafka.create("events")
    kafka.create("alerts")
    pair.postgres.must("CREATE TABLE orders (id INT PRIMARY KEY)")
    pair.subscribe("TABLE orders")
    # The events have no key, so a record that is read twice shows in its count.
    cluster.must(
        "CREATE TABLE events (id INT)",
        "CREATE MATERIALIZED VIEW of_events AS SELECT id, count(*) AS times FROM events GROUP BY 1",
        "CREATE MATERIALIZED VIEW of_orders AS SELECT id, count(*) AS times FROM orders GROUP BY 1",
        f"CREATE SINK pager FROM of_events WITH (url = '{hook.url}', snapshot = 'false')",
    )
    kafka.source("events", "events", "json")
    kafka.sink("of_orders", "alerts")
    pair.start_sink("of_events")
    pair.postgres.must(*AUDIT)

    events, orders = Feed(kafka, "events", lambda number: {"id": number}), Orders(pair)

    def await_sinks() -> None:
        """Waits until they have passed what has been sent by now."""
        sent = (events.count, orders.count)
        counts = "SELECT (SELECT count(*) FROM events), (SELECT count(*) FROM orders)"
        assert until(lambda: all(map(operator.ge, cluster.must(counts)[0], sent)), 120), cluster.must(counts)
        version = cluster.must("SELECT max(_version) FROM orders")[0][0]
        behind = f"SELECT name, state, last_error FROM dunlin.sinks WHERE coalesce(last_version, 0) < {version}"
        assert until(lambda: not cluster.must(behind), 120), cluster.must(behind)

    assert until(lambda: min(events.count, orders.count) >= 300, 60)
    await_sinks()
    # The webhook is sure to be behind at the stop.
    hook.answers.clear()
    behind = events.count + 100
    assert until(lambda: events.count >= behind, 60)
    cluster.kill(0, 1, 2)
    hook.answers.set()
    cluster.launcher = current
    cluster.start(0, 1, 2)
    cluster.await_whole()
    await_sinks()
    event_ids, order_ids = list(range(events.stop())), list(range(orders.stop()))
    assert until(lambda: pair.postgres.must("SELECT count(*) FROM copy")[0][0] >= len(event_ids), 120), pair.state("k")
    # Only now does a read of the topic come to its end.
    assert until(lambda: len(kafka.ids_in("alerts")) >= len(order_ids), 120), pair.state("alerts")

    assert cluster.must("SELECT min(level) FROM dunlin.nodes")[0][0] > 8
    assert pair.postgres.must("SELECT id, times FROM copy ORDER BY 1") == [(each, 1) for each in event_ids]
    assert pair.postgres.must("SELECT op, id FROM audit ORDER BY 2") == [("INSERT", each) for each in event_ids]
    records = [json.loads(record.value()) for record in kafka.read("alerts")]
    assert sorted((record["id"], record["_op"], record["times"]) for record in records) == [
        (each, "insert", 1) for each in order_ids
    ]
    # A webhook may get a request twice.
    assert until(lambda: {change["id"] for change in hook.changes()} == set(event_ids), 60)
    assert not any(request["snapshot"] for request in hook.requests)
