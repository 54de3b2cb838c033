"""Debezium's events for the tables a and b of the connector shop, with no connector."""

import json
import random
import signal
from contextlib import contextmanager

from confluent_kafka import Producer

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

    def move_rows(self, rows, is_shuffled=True):
        """Fills b, and then moves all its rows to a."""
        step, producer, keys = 500, Producer(self.kafka.client), list(range(1, rows + 1))
        transactions = iter(range(1, 1 << 20))

        def commit(some, *changes):
            number = next(transactions)
            for table, op in changes:
                for order, key in enumerate(some, 1):
                    lsn = 10_000 * number + order + step * (table == "a")
                    source = {"connector": "other", "name": "shop", "db": "shop", "schema": "public", "table": table}
                    source |= {"txId": number, "sequence": f'["{10_000 * number}","{lsn}"]'}
                    event = {"op": op, "before" if op == "d" else "after": {"id": key, "n": 1}, "source": source}
                    event["transaction"] = {"id": f"{number}:{lsn}", "data_collection_order": order}
                    producer.produce(self.prefix + table, json.dumps(event), json.dumps({"id": key}))
            counts = [{"data_collection": f"public.{table}", "event_count": len(some)} for table, _ in changes]
            end = {"status": "END", "id": f"{number}:9", "data_collections": counts}
            producer.produce("shop.transaction", json.dumps(end))
            assert producer.flush(60) == 0

        for first in range(0, rows, step):
            commit(keys[first : first + step], ("b", "c"))
        if is_shuffled:
            random.Random(1).shuffle(keys)
        for first in range(0, rows, step):
            commit(keys[first : first + step], ("b", "d"), ("a", "c"))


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
