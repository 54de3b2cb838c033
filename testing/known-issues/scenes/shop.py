"""Debezium's events for the tables a and b of the connector shop, with no connector."""

import signal
from contextlib import contextmanager

from scenes.old import old_launcher

COLUMNS = "(id INT PRIMARY KEY, n INT)"


class Shop:
    """Each single event is of the row with the key 1."""

    def __init__(self, kafka, prefix="shop.public.", has_places=True):
        self.kafka, self.prefix, self.has_places = kafka, prefix, has_places
        for topic in ("shop.transaction", prefix + "a", prefix + "b"):
            kafka.create(topic)

    def follow(self, table, into):
        self.kafka.cluster.must(
            f"CREATE TABLE IF NOT EXISTS {into} {COLUMNS}",
            f"CREATE SOURCE {table}_in INTO {into} WITH (brokers = '{self.kafka.address}', format = 'debezium',"
            f" topic = '{self.prefix}{table}', database_table = 'public.{table}')",
        )

    def event(self, transaction, table, op, n):
        lsn = 1000 * transaction + 1
        source = {"connector": "other", "name": "shop", "db": "shop", "schema": "public", "table": table}
        source |= {"txId": transaction} | ({"sequence": f'["{lsn - 1}","{lsn}"]'} if self.has_places else {})
        event = {"op": op, "before" if op == "d" else "after": {"id": 1, "n": n}, "source": source}
        event["transaction"] = {"id": f"{transaction}:{lsn}", "data_collection_order": 1}
        self.kafka.send(self.prefix + table, {"id": 1}, event)

    def end(self, transaction, *tables):
        counts = [{"data_collection": f"public.{table}", "event_count": 1} for table in tables]
        self.kafka.send("shop.transaction", 0, {"status": "END", "id": f"{transaction}:9", "data_collections": counts})

    def commit(self, transaction, table, op, n):
        self.event(transaction, table, op, n)
        self.end(transaction, table)


@contextmanager
def before_an_upgrade(cluster):
    """Founds the cluster with the release of format 7, and upgrades it afterwards."""
    current, cluster.launcher = cluster.launcher, old_launcher()
    cluster.found()
    yield
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    cluster.await_whole()
